# A failed download was read as a PDF, and a reload dropped a file without a word

Status: fixed.

**Found by** a model-run tester, at caa3220e.

**How it showed.** An empty file and an HTML error page were accepted as `report.pdf`, and the model invented a summary. A reload of the chat page while a PDF was being read removed it from the draft.

**Cause.** Only its content decided a file's format, and both are valid text. The page stored an attachment only once it was read.

**Fix.** A file that is named `.pdf` must be one. With only the media type of a PDF, an empty file or a web page is refused, and other text is still read, since clients send it so. The page asks before it is left while it reads a file. Its tab keeps the file's name, and says that it is not attached until the user attaches a file or sends the draft.

**Failed attempt.** The first version forgot the name when the read ended. Chromium fails the request before it leaves the page, so the name of a refused file is kept too.

**Cost.** A text file that is named `.pdf` gets 400.

**Tests.** `test_failed_download_is_refused_as_a_pdf` in tests/clients/media/test_documents.py. "leaving asks first while a file is read" and "an empty file, a web page or other text" in tests/clients/pages/editor.test.js.
