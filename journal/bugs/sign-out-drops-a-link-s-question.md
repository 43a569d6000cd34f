# Signing out dropped the question of another team's link

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. The viewer then saw another pick than the sender.

Cause: Signing out clears the address's query, so that a team's budget does not pass to the next user.

Fix: The query stays if the page could not show that campaign, since it is then not this team's.

Test: `test_another_team_s_link_keeps_its_question_through_a_change_of_token` in `tests/service/web/test_what_if_pages.py`.
