# Repeated input, two keys and small screens on the pages

Status: fixed.

**Found by** model-run use of both pages in Chromium.

| What happened | Cause | Fix |
| --- | --- | --- |
| A machine of the pending plan was paused without a warning | The dialog read `assigned_bytes` | It reads the stages of all chains |
| The pause dialog said that nobody used the machine | It was built once, possibly before a new collector had any report | Each refresh updates it. The first second after a change of voters can still be incomplete |
| A pause's end and a handover's failure were lost | Only the command's reply had them | Status has both |
| A second Enter closed the dialog of a new key | Close had the focus | Copy has it |
| A personal link replaced the administration key | One stored key | The dashboard may have its own |
| A double click on Stop sent the draft | Send appears at the same position | It ignores a second click |
| "Sharing has ended" explained a later network error | The revocation outlived its key | It is stored with that key |
| "Sending…" lasted a minute | A node sends no header while it awaits a machine, so that it can still answer 503 | After 2 s the page asks `/health` |
| "3 ahead of you" behind two requests | The position starts at 1 | The page subtracts 1 |
| Another version of an answer scrolled to the end | Every new view did | Only a new message or conversation does |
| At 390 px: cut numbers, no line break, 1.5 titles | The desktop's layout | Two lines for each request, Enter breaks the line, and the list opens on request |

**Tests.** tests/clients/pages/{controls,dashboard}.test.js. The seven new tests fail with the former assets.
