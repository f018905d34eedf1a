# `layerpool chat` sends parts of the color codes of a paste

Status: open.

**Found by** a model-run tester, at aaf55d4e.

**How it shows.** `disk ESC[31m5ESC[0m GB`, pasted at the prompt, is sent as `disk 5m GB`. A paste during an answer loses its whole codes.

**Cause.** rustyline 17 reads a marked paste itself, and decodes each escape sequence as a key. It stops within one that no key sends, and keeps the rest as text.

**Options.** None was built. A key binding cannot read the paste, which is in the editor's private buffer. A fix needs another editor, or a pseudo-terminal in front of this one.

**Test.** `paste_at_the_prompt_loses_its_whole_color_codes` in crates/layerpool/tests/cli/commands/chat.rs is expected to fail.
