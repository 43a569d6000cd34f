# The SimAI file drops the campaign's GPU, host link and spraying

Kind: wrong answer. Status: fixed.

Found in tests of assumptions about other tools. `gpu: a100` was written as H100, with no note.

The cause: the export never read those fields.

The fix: the type follows the campaign where SimAI has it, and each of the others gets a note.

The test is `test_simai_gets_the_campaigns_gpu_and_is_said_to_lack_its_host_link_and_spraying` in
`tests/report/test_exported_names.py`.
