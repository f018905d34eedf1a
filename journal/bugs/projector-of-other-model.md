# A GGUF model got another model's `mmproj` file

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** In a directory with two vision models of one shape, the selected one read every image with the other's tower.

**Cause.** The first `mmproj` name with "f16" was taken.

**Fix.** Apart from its precision and generic words, a projector's path must consist of words of the model's path, and the most specific one counts. The only projector may also have a name that no model has. Otherwise, or if a local directory has another model that the name fits too, the model reads no images, and the log says why. The first fix ignored the words after the precision, so another tester's `mmproj-F16-B.gguf` still lost against `mmproj-F16-A.gguf`.

**Cost.** A model that was selected with another's projector no longer matches its files, and needs `model set`.

**Test.** `projector_of_smolvlm_is_applied_to_its_own_text_model` in crates/model/src/tests/architectures.rs.
