//! Many short strings in one allocation.

/// A vocabulary has 300,000 tokens and merges of about 10 bytes, for each of which a `String` would take 56.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TextList {
    text: String,
    ends: Vec<u32>,
}

impl TextList {
    pub fn push_text(&mut self, text: &str) {
        self.text.push_str(text);
        self.ends.push(self.text.len().try_into().expect("the limits on model files are below 4 GiB"));
    }

    pub fn iter_texts(&self) -> impl ExactSizeIterator<Item = &str> {
        (0..self.ends.len()).map(|index| self.get_text(index))
    }

    pub fn get_text(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.text[start as usize..self.ends[index] as usize]
    }
}

impl<T: AsRef<str>> FromIterator<T> for TextList {
    fn from_iter<I: IntoIterator<Item = T>>(texts: I) -> Self {
        let mut list = Self::default();
        texts.into_iter().for_each(|text| list.push_text(text.as_ref()));
        list
    }
}
