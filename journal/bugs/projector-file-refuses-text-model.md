# An unsupported `mmproj` file prevented serving the text model

Status: fixed. Known as G54.

**Found by** a model-run tester.

**How it showed.** `up` exited for a directory with a `deepseek2` GGUF file and a `kimik25` projector, which 574afca served.

**Cause.** Any projector beside a model of a multimodal architecture was read as its vision tower.

**Fix.** A projector of an unsupported type is left out with a warning in the log, as it is for safetensors. Requests with images are refused.

**Cost.** A hub's unused projector file is still downloaded.

**Test.** `unsupported_projector_file_leaves_the_text_model_unchanged` in crates/model.
