//! The text of a PDF. `collector` finds what a page shows, and `layout` writes each text at its position.

mod annotations;
mod bidi;
mod clusters;
mod collector;
mod columns;
mod formulas;
mod glyphs;
mod graphics;
mod grid;
mod headings;
mod integrity;
mod labels;
mod layout;
mod marks;
mod phrases;
mod rows;
mod rules;
mod shading;
mod spacing;
mod visibility;
mod words;

use collector::{GlyphCollector, VisibleContent};
use glyphs::Glyph;
use graphics::{SymbolNumbers, has_readable_text};
use hayro_interpret::hayro_syntax::content::TypedIter;
use hayro_interpret::hayro_syntax::object::Dict;
use hayro_interpret::hayro_syntax::page::{Page, Resources};
use hayro_interpret::hayro_syntax::{LoadPdfError, Pdf};
use hayro_interpret::kurbo::{Affine, Rect};
use hayro_interpret::{Context, InterpreterCache, InterpreterSettings, InterpreterWarning, RectExt, interpret};
use integrity::{Damage, IntegrityChecker};
use layout::{ProducerStyle, write_page};
use rows::Inset;
use spacing::SpacingStyle;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const END_MARKER: &[u8] = b"%%EOF";
const END_MARKER_SEARCH_BYTES: usize = 4096;
const START_MARKER: &[u8] = b"%PDF-";
const START_MARKER_SEARCH_BYTES: usize = 1024;
/// They map a glyph that right-to-left text mirrors to the character that was typed.
const TYPED_CHARACTER_PRODUCERS: [&str; 2] = ["LibreOffice", "OpenOffice"];

/// The offset of the header, before which viewers allow other bytes. A text that only mentions the header has none.
pub fn find_pdf_start(file: &[u8]) -> Option<usize> {
    let offset =
        file.windows(START_MARKER.len()).take(START_MARKER_SEARCH_BYTES).position(|bytes| bytes == START_MARKER)?;
    let prefix = file[..offset].strip_prefix("\u{feff}".as_bytes()).unwrap_or(&file[..offset]);
    (prefix.trim_ascii().is_empty() || trim_padding(file).ends_with(END_MARKER)).then_some(offset)
}

fn trim_padding(file: &[u8]) -> &[u8] {
    &file[..file.iter().rposition(|&byte| byte != 0 && !byte.is_ascii_whitespace()).map_or(0, |index| index + 1)]
}

/// Stops at the page that exceeds `max_text_bytes`.
pub fn extract_pdf_text(file: Vec<u8>, max_text_bytes: usize) -> Result<String, String> {
    let is_truncated = !trim_padding(&file)
        .windows(END_MARKER.len())
        .rev()
        .take(END_MARKER_SEARCH_BYTES)
        .any(|bytes| bytes == END_MARKER);
    let defect = if is_truncated { "the PDF is truncated" } else { "the PDF is damaged" };
    let pdf = Pdf::new(file).map_err(|error| match error {
        LoadPdfError::Decryption(_) => "the PDF is protected by a password",
        LoadPdfError::Invalid => "the PDF is damaged",
    })?;
    let (catalog, page_count) = (pdf.xref().get::<Dict>(pdf.xref().root_id()).unwrap_or_default(), pdf.pages().len());
    if catalog.get("NeedsRendering") == Some(true) {
        return Err("the PDF is a dynamic XFA form, whose pages are placeholders; print it to a new PDF".into());
    }
    if integrity::has_damaged_object_stream(&pdf) {
        return Err(format!("{defect}: an object stream cannot be decompressed"));
    }
    // The parser skips a page that it cannot read. Without a page tree, it lists the pages in any order.
    match catalog.get::<Dict>("Pages").filter(|tree| tree.contains_key("Kids")).and_then(|tree| tree.get("Count")) {
        None => return Err(format!("{defect}: its list of pages is unreadable")),
        Some::<usize>(count) if count > page_count => {
            return Err(format!("{defect}: only {page_count} of its {count} pages are readable"));
        }
        Some(_) => {}
    }
    let producer = annotations::decode_text_string(pdf.metadata().producer.as_deref().unwrap_or_default());
    let mut reader = PageReader {
        cache: InterpreterCache::new(),
        checker: IntegrityChecker::default(),
        form_resources: catalog.get::<Dict>("AcroForm").and_then(|form| form.get("DR")).map(Resources::new),
        style: ProducerStyle {
            names_typed_characters: TYPED_CHARACTER_PRODUCERS.iter().any(|name| producer.contains(name)),
            spacing_style: SpacingStyle::from_producer(&producer),
        },
        symbol_numbers: SymbolNumbers::new(),
    };
    let (mut text, mut text_page_count, mut has_unreadable_page) = (String::new(), 0, false);
    for (page, page_number) in pdf.pages().iter().zip(1..) {
        let page_text = reader.read_page(page).map_err(|damage| format!("{defect}: page {page_number} {damage}"))?;
        let unreadable_count = page_text.matches(char::REPLACEMENT_CHARACTER).count();
        if unreadable_count > page_text.matches(char::is_alphanumeric).count() {
            text +=
                &format!("[Page {page_number} is mostly unreadable: its fonts name no characters]\n{page_text}\n\n");
            has_unreadable_page = true;
        } else if page_text.contains(char::is_alphanumeric) {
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
        0 if has_unreadable_page => Err("the PDF's fonts name no characters; send its pages as images".into()),
        0 => Err("the PDF has no text; if it is scanned or its text is outlined, send its pages as images".into()),
    }
}

struct PageReader<'a> {
    cache: InterpreterCache<'a>,
    checker: IntegrityChecker,
    /// Of the fields whose appearance has none.
    form_resources: Option<Resources<'a>>,
    style: ProducerStyle,
    symbol_numbers: SymbolNumbers,
}

impl<'a> PageReader<'a> {
    fn read_page(&mut self, page: &Page<'a>) -> Result<String, Damage> {
        integrity::check_page_streams(page.raw())?;
        let crop_box = page.intersected_crop_box().to_kurbo();
        let page_bounds = if crop_box.is_zero_area() { page.media_box().to_kurbo() } else { crop_box };
        let mut annotations = annotations::list_annotations(page.raw())?;
        annotations.retain(|(_, annotation)| !self.is_on_hidden_layer(page, annotation));
        let VisibleContent { glyphs, mut overlay, mut notes } = self
            .read_content(page, page.page_stream().unwrap_or_default(), page.resources(), Some(page_bounds))?
            .into_visible_content(&annotations, Some(&mut self.symbol_numbers));
        let read_area = |area: Rect| {
            let is_inside = |glyph: &&Glyph| area.contains(glyph.get_bounds().center());
            words::write_words(&Vec::from_iter(glyphs.iter().filter(is_inside).cloned()), false)
        };
        for (bounds, annotation) in annotations {
            if !bounds.overlaps(page_bounds) {
                continue;
            }
            let read_appearance = || self.read_appearance(page, &annotation).ok();
            let text = match annotations::describe_annotation(&annotation, read_appearance, read_area) {
                Some(text) => text,
                None => self.read_appearance(page, &annotation)?,
            };
            overlay.insets.extend((!text.is_empty()).then_some(Inset { bounds, text }));
        }
        let inset_texts = overlay.insets.iter().map(|inset| inset.text.as_str());
        if !has_readable_text(glyphs.iter().map(|glyph| glyph.text.as_str()).chain(inset_texts)) {
            overlay.figures.clear();
            notes.clear();
        }
        notes.push(write_page(glyphs, overlay, self.style));
        Ok(notes.join("\n"))
    }

    /// The interpreter keeps the states of the layers to itself, so it is asked to draw a bar on that of `annotation`.
    fn is_on_hidden_layer(&mut self, page: &Page<'a>, annotation: &Dict<'a>) -> bool {
        let resources = Resources { properties: annotation.clone(), ..Resources::new(Dict::default()) };
        annotation.contains_key("OC")
            && self
                .read_content(page, b"/OC /OC BDC 0 0 9 1 re f EMC", &resources, None)
                .is_ok_and(|drawn| !drawn.has_bars())
    }

    /// Empty if `annotation` has none.
    fn read_appearance(&mut self, page: &Page<'a>, annotation: &Dict<'a>) -> Result<String, Damage> {
        let Some(stream) = annotations::find_appearance(annotation) else { return Ok(String::new()) };
        let (content, form_resources) = (integrity::decode_stream(&stream)?, self.form_resources.clone());
        let mut read_glyphs = |default_resources: &Resources<'a>| {
            let resources = integrity::select_resources(&stream, default_resources);
            self.read_content(page, &content, &resources, None)
                .map(|collector| collector.into_visible_content(&[], None).glyphs)
        };
        let glyphs =
            read_glyphs(page.resources()).or_else(|damage| read_glyphs(form_resources.as_ref().ok_or(damage)?))?;
        let text = write_page(glyphs, Default::default(), self.style);
        Ok(Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" "))).join("\n"))
    }

    fn read_content(
        &mut self,
        page: &Page<'a>,
        content: &[u8],
        resources: &Resources<'a>,
        bounds: Option<Rect>,
    ) -> Result<GlyphCollector, Damage> {
        self.checker.check_content(content, resources)?;
        let has_unreadable_font = Arc::new(AtomicBool::new(false));
        let flag = has_unreadable_font.clone();
        let warning_sink =
            Arc::new(move |warning| _ = flag.fetch_or(matches!(warning, InterpreterWarning::UnsupportedFont), Relaxed));
        let settings = InterpreterSettings { warning_sink, ..InterpreterSettings::default() };
        let mut context =
            Context::new(Affine::IDENTITY, page.media_box().to_kurbo(), &self.cache, page.xref(), settings);
        let mut collector = GlyphCollector::new(bounds);
        let content = spacing::mark_spaced_text(content, self.style.spacing_style);
        interpret(TypedIter::new(&content), resources, &mut context, &mut collector);
        match has_unreadable_font.load(Relaxed) {
            true => Err(Damage::Font),
            false => Ok(collector),
        }
    }
}
