//! The text of a PDF. Lines keep the order in which they are drawn, which is the reading order also of several columns.

mod annotations;
mod bidi;
mod glyphs;
mod integrity;
mod layout;
mod lines;

use glyphs::GlyphCollector;
use hayro_interpret::hayro_syntax::content::TypedIter;
use hayro_interpret::hayro_syntax::object::Dict;
use hayro_interpret::hayro_syntax::page::{Page, Resources};
use hayro_interpret::hayro_syntax::{LoadPdfError, Pdf};
use hayro_interpret::kurbo::Affine;
use hayro_interpret::{Context, InterpreterCache, InterpreterSettings, InterpreterWarning, RectExt, interpret};
use integrity::{Damage, IntegrityChecker};
use lines::Line;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const END_MARKER: &[u8] = b"%%EOF";
const END_MARKER_SEARCH_BYTES: usize = 4096;

/// Stops at the page that exceeds `max_text_bytes`.
pub fn extract_pdf_text(file: Vec<u8>, max_text_bytes: usize) -> Result<String, String> {
    let is_truncated =
        !file.windows(END_MARKER.len()).rev().take(END_MARKER_SEARCH_BYTES).any(|bytes| bytes == END_MARKER);
    let defect = if is_truncated { "the PDF is truncated" } else { "the PDF is damaged" };
    let pdf = Pdf::new(file).map_err(|error| match error {
        LoadPdfError::Decryption(_) => "the PDF is protected by a password",
        LoadPdfError::Invalid => "the PDF is damaged",
    })?;
    let (catalog, page_count) = (pdf.xref().get::<Dict>(pdf.xref().root_id()).unwrap_or_default(), pdf.pages().len());
    if catalog.get("NeedsRendering") == Some(true) {
        return Err("the PDF is a dynamic XFA form, whose pages are placeholders; print it to a new PDF".into());
    }
    // The parser skips a page that it cannot read. Without a page tree, it lists the pages in any order.
    match catalog.get::<Dict>("Pages").filter(|tree| tree.contains_key("Kids")).and_then(|tree| tree.get("Count")) {
        None => return Err(format!("{defect}: its list of pages is unreadable")),
        Some::<usize>(count) if count > page_count => {
            return Err(format!("{defect}: only {page_count} of its {count} pages are readable"));
        }
        Some(_) => {}
    }
    let mut reader = PageReader { cache: InterpreterCache::new(), checker: IntegrityChecker::default() };
    let (mut text, mut text_page_count) = (String::new(), 0);
    for (page, page_number) in pdf.pages().iter().zip(1..) {
        let page_text = reader.read_page(page).map_err(|damage| format!("{defect}: page {page_number} {damage}"))?;
        if page_text.contains(char::is_alphanumeric) {
            text += &format!("[Page {page_number}]\n{page_text}\n\n");
            text_page_count += 1;
        } else {
            text += &format!("[Page {page_number} has no text]\n\n");
        }
        if text.len() > max_text_bytes {
            return Ok(text);
        }
    }
    match text_page_count {
        1.. if is_truncated && text_page_count < page_count => Err(defect.into()),
        1.. => Ok(text.trim_end().to_owned()),
        0 => Err("the PDF has no text; if it is scanned or its text is outlined, send its pages as images".into()),
    }
}

struct PageReader<'a> {
    cache: InterpreterCache<'a>,
    checker: IntegrityChecker,
}

impl<'a> PageReader<'a> {
    fn read_page(&mut self, page: &Page<'a>) -> Result<String, Damage> {
        integrity::check_page_streams(page.raw())?;
        let mut lines = self.read_lines(page, page.page_stream().unwrap_or_default(), page.resources())?;
        for (bounds, annotation) in annotations::list_annotations(page.raw())? {
            let text = match (annotations::describe_annotation(&annotation), annotations::find_appearance(&annotation))
            {
                (Some(text), _) => text,
                (None, Some(stream)) => {
                    let resources = integrity::select_resources(&stream, page.resources());
                    layout::write_lines(self.read_lines(page, &integrity::decode_stream(&stream)?, &resources)?)
                }
                (None, None) => continue,
            };
            lines::insert_annotation(&mut lines, bounds, text);
        }
        Ok(layout::write_lines(lines))
    }

    fn read_lines(&mut self, page: &Page<'a>, content: &[u8], resources: &Resources<'a>) -> Result<Vec<Line>, Damage> {
        self.checker.check_content(content, resources)?;
        let has_unreadable_font = Arc::new(AtomicBool::new(false));
        let flag = has_unreadable_font.clone();
        let warning_sink =
            Arc::new(move |warning| _ = flag.fetch_or(matches!(warning, InterpreterWarning::UnsupportedFont), Relaxed));
        let settings = InterpreterSettings { warning_sink, ..InterpreterSettings::default() };
        let mut context =
            Context::new(Affine::IDENTITY, page.media_box().to_kurbo(), &self.cache, page.xref(), settings);
        let mut collector = GlyphCollector::default();
        interpret(TypedIter::new(content), resources, &mut context, &mut collector);
        match has_unreadable_font.load(Relaxed) {
            true => Err(Damage::Font),
            false => Ok(lines::group_lines(collector.glyphs)),
        }
    }
}
