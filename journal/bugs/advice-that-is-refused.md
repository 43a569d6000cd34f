# Messages advise what would be refused

Kind: broken promise. Status: fixed.

Found in tests of clients and of operations. They were of one kind:

| Where | It said | Now |
| --- | --- | --- |
| An archived or outdated campaign, or an archive's file | Extend it | Search longer. An outdated one says to use `--from`, and an [archived one](archived-campaign-advises-a-new-quote.md) to submit its file again. |
| A cancelled new quote that was archived or is outdated | Extend it to go on | Only that it stopped |
| Wirings that no worker could score | Extending tries them again | The same, if it can still be extended |
| Wirings left unscored, also in campaigns that take no results | Use `score` | Use `evaluate` |
| `score` on an old run that the upgrade ended | Run it to the end | Use `--from` |
| `score` on a folder with no store | Run it to the end | Use `evaluate` |
| A run's folder on a full disk | Archive or delete a campaign | Free disk space |

Cause: Each sentence was written for a running service and a campaign of this release.

The tests are in `tests/cli/test_advice.py` and `tests/service/core/test_reuse.py`. No cost.
