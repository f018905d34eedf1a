"""Plain text and PDFs through the SDKs of OpenAI and Anthropic."""

import base64
import io
import subprocess
import zlib

import anthropic
import openai
import pytest
from local_cluster import LocalCluster
from PIL import Image

OPTIONS = {"model": "any", "extra_body": {"seed": 1}}
QUESTION = "What does it cost?"
HTML = """<meta charset=utf-8><h2>Office fit-out</h2><p>Café tables: <b>oak</b>, 1,200 €<br>AVAILABLE today</p>
<table style="break-before: page"><tr><td>Chair<td>40<tr><td>Lamp<td>7</table>"""
PDF_TEXT = "[Page 1]\nOffice fit-out\nCafé tables: oak, 1,200 €\nAVAILABLE today\n\n[Page 2]\nChair 40\nLamp 7"


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("documents")) as cluster:
        yield cluster.start_nodes(["100MB"], "--model", "synthetic:micro", "--context", 1024, "--sessions", 1)[0]


@pytest.fixture(scope="module")
def pdf(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pdf")
    (directory / "a.html").write_text(HTML)
    options = ["--headless", "--no-sandbox", "--disable-background-networking", f"--user-data-dir={directory}"]
    command = ["chromium", *options, "--no-pdf-header-footer", "--print-to-pdf=a.pdf", (directory / "a.html").as_uri()]
    subprocess.run(command, cwd=directory, check=True, capture_output=True, timeout=60)
    return (directory / "a.pdf").read_bytes()


def build_pdf(content):
    """It lacks a cross-reference table, as damaged files do."""
    stream = zlib.compress(content, 1)
    objects = [
        b"<</Type/Catalog/Pages 2 0 R>>",
        b"<</Type/Pages/Kids[3 0 R]/Count 1>>",
        b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 4 0 R/Resources<</Font<</F 5 0 R>>>>>>",
        b"<</Filter/FlateDecode/Length %d>>stream\n%s\nendstream" % (len(stream), stream),
        b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
    ]
    body = b"".join(b"%d 0 obj\n%s\nendobj\n" % entry for entry in enumerate(objects, 1))
    return b"%PDF-1.4\n" + body + b"trailer<</Root 1 0 R>>"


def build_file_part(file):
    data = f"data:application/pdf;base64,{base64.b64encode(file).decode()}"
    return {"type": "file", "file": {"filename": "quote", "file_data": data}}


def build_document_block(file):
    source = {"type": "base64", "media_type": "application/pdf", "data": base64.b64encode(file).decode()}
    return {"type": "document", "title": "quote", "source": source}


def generate_chat_answer(node, part):
    messages = [{"role": "user", "content": [part, {"type": "text", "text": QUESTION}]}]
    response = node.openai.chat.completions.create(messages=messages, max_tokens=40, **OPTIONS)
    return response.usage.prompt_tokens, response.choices[0].message.content


def generate_message_answer(node, block):
    messages = [{"role": "user", "content": [block, {"type": "text", "text": QUESTION}]}]
    message = node.anthropic.messages.create(messages=messages, max_tokens=40, **OPTIONS)
    return node.anthropic.messages.count_tokens(model="any", messages=messages).input_tokens, message.content[0].text


def generate_expected_answer(node, text):
    return generate_chat_answer(node, {"type": "text", "text": f'<file name="quote">\n{text}\n</file>'})


def test_pdf_becomes_its_text_in_all_protocols(node, pdf):
    expected = generate_expected_answer(node, PDF_TEXT)
    content = [{"type": "input_file"} | build_file_part(pdf)["file"], {"type": "input_text", "text": QUESTION}]
    items = [{"role": "user", "content": content}]
    assert node.openai.post(f"{node.url}/chat/document", body={"input": items}, cast_to=object) == {"text": PDF_TEXT}
    response = node.openai.responses.create(input=items, max_output_tokens=40, **OPTIONS)
    assert (response.usage.input_tokens, response.output_text) == expected
    assert generate_chat_answer(node, build_file_part(pdf)) == expected
    assert generate_message_answer(node, build_document_block(pdf)) == expected


def test_positions_separate_words_and_stroked_text_appears_once(node):
    file = build_pdf(b"BT /F 12 Tf 2 Tr 72 700 Td [(O) 40 (ak) -280 (desk)] TJ 0 -14 Td 3 Tc (WIDE TITLE) Tj ET")
    assert generate_chat_answer(node, build_file_part(file)) == generate_expected_answer(
        node, "[Page 1]\nOak desk\nWIDE TITLE"
    )


def test_exponents_and_overprinting_leave_numbers_intact(node):
    file = build_pdf(b"BT /F 12 Tf 72 700 Td (100) Tj 4 Ts (3) Tj 0 Ts 0 -14 Td (125) Tj 0.3 0 Td (125) Tj ET")
    assert generate_chat_answer(node, build_file_part(file)) == generate_expected_answer(node, "[Page 1]\n100^3\n125")


def test_plain_text_is_equal_however_it_is_saved_or_sent(node):
    text, expected = "\ufeffCafé\r\nmenu\r\n", generate_expected_answer(node, "Café\nmenu")
    assert generate_chat_answer(node, build_file_part(text.encode())) == expected
    blocks = [{"type": "text", "text": line} for line in ["Café", "menu"]]
    for source in [{"type": "text", "media_type": "text/plain", "data": text}, {"type": "content", "content": blocks}]:
        assert generate_message_answer(node, {"type": "document", "title": "quote", "source": source}) == expected


def test_document_in_a_tool_result_is_read_and_never_refused(node, pdf):
    def count_tokens(block):
        call = {"role": "assistant", "content": [{"type": "tool_use", "id": "c", "name": "read", "input": {}}]}
        result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": [block]}]}
        messages = [{"role": "user", "content": QUESTION}, call, result]
        return node.anthropic.messages.count_tokens(model="any", messages=messages).input_tokens

    notice = '[Content of type "document" is omitted: the PDF is damaged.]'
    for file, text in [(pdf, f'<file name="quote">\n{PDF_TEXT}\n</file>'), (b"%PDF-1.4 damaged", notice)]:
        assert count_tokens(build_document_block(file)) == count_tokens({"type": "text", "text": text})
    block = {"type": "document", "title": "quote", "source": {"type": "text", "data": "Oak"}}
    assert count_tokens(block) == count_tokens(build_document_block(b"Oak"))


def test_unreadable_documents_are_refused_with_their_cause(node, pdf):
    Image.new("RGB", (100, 100)).save(scan := io.BytesIO(), "PDF")
    two_pages = build_pdf(b"BT /F 12 Tf (Oak) Tj ET").replace(b"[3 0 R]/Count 1", b"[3 0 R 6 0 R]/Count 2")
    second_page = b"6 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 7 0 R>>endobj\n"
    cases = {
        "the PDF is truncated": two_pages.replace(b"trailer", second_page + b"trailer"),
        "the PDF has no text": scan.getvalue(),
        "the PDF is damaged": pdf[:200],
        "neither a PDF nor UTF-8 text": b"PK\x03\x04\x14\x00",
        "MiB of memory": build_pdf(b" " * (400 << 20)),
    }
    for reason, file in cases.items():
        with pytest.raises(anthropic.BadRequestError, match=reason):
            generate_message_answer(node, build_document_block(file))
    with pytest.raises(openai.BadRequestError, match="stores no files"):
        generate_chat_answer(node, {"type": "file", "file": {"file_id": "file-1"}})


def test_only_attachments_may_exceed_the_limit_on_text(node):
    file = build_pdf(b"BT /F 12 Tf (Oak) Tj ET") + b"\n%" + b"x" * 5_000_000
    assert generate_chat_answer(node, build_file_part(file)) == generate_expected_answer(node, "[Page 1]\nOak")
    for part in [{"type": "text", "text": "x" * 5_000_000}, build_file_part(file * 4)]:
        with pytest.raises(openai.APIStatusError, match="413 - the request body is larger than"):
            generate_chat_answer(node, part)
