# Small faults of the pages

Kind: misleading pages. Status: fixed.

Found by a model that used the pages of 0.8.0 in Chromium. Each has a test in `tests/service/web/test_places.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A viewer read "Submit one below", and got a form and a lasting error at `#/tokens`. | Only the link and the form were hidden. | The sentence is hidden too, and that address gives a viewer the list. |
| A deleted campaign stayed in "reuse the scores of". | Options were only added. | It goes, unless it is chosen. Then submitting is refused, and does not start afresh in silence. |
| Back showed the last team's question in the address. | The page ignored it, but left it there. | An entry of another sign-in loses its query. |
| Extending to 1e30 showed a decoder's error. | The field had no maximum. | It has the largest budget. |
| A bill mixed one and three decimals. | Each amount had its own. | All have those of the longest. |
| "Cancel may not have worked" stayed. | Nothing cleared it. | It goes once the campaign has ended. While that runs, the warning is true and stays. |
| A full stop after a link's ID showed the list. | Any unknown address did. | Closing punctuation is ignored, and another garbled ID is called missing. |
| Labels wrapped beside the wrong fields, and columns were cut off. | The form had no layout, and long names did not wrap. | Each label stands above its field, names wrap, and a design has two columns only where its bill fits. |
| The console logged a negative width. | A part of a step can be negative, as a tenant's neighbours can be. The tester's campaign was not kept, so this cause is by reading. | Such a part has no bar. |

A price of 500 was suggested as `5.000e+2`. That had been mended already, and now has a test.
