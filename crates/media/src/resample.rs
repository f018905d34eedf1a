//! Scales an image with the fixed-point arithmetic of Pillow, on whose output the models were trained. The filters of
//! `image` round differently, and call the platform's sine.

use crate::decoder::Bitmap;
use layerpool_types::{GridSize, PIXEL_BYTES, ResampleFilter};
use std::collections::VecDeque;
use std::f64::consts::PI;

const FRACTION_BITS: u32 = 22;

/// The weights of consecutive input pixels in one output pixel.
struct Taps {
    first_index: usize,
    weights: Vec<i32>,
}

/// Filters rows and then columns, and keeps only the filtered rows that the next output row needs.
pub fn resample_bitmap(source: Bitmap, size: GridSize, filter: ResampleFilter) -> Bitmap {
    let column_taps = Vec::from_iter(list_taps(source.size.width, size.width, filter));
    let mut source_row = vec![[0; PIXEL_BYTES]; source.size.width];
    let (mut window, mut end_row_index) = (VecDeque::<Vec<u8>>::new(), 0);
    let (mut sums, mut bytes) = (vec![0; size.width * PIXEL_BYTES], Vec::with_capacity(size.get_area() * PIXEL_BYTES));
    for Taps { first_index, weights } in list_taps(source.size.height, size.height, filter) {
        while end_row_index < first_index + weights.len() {
            source.read_row(end_row_index, &mut source_row);
            window.push_back(column_taps.iter().flat_map(|taps| filter_pixel(&source_row, taps)).collect());
            end_row_index += 1;
        }
        window.drain(..window.len() - weights.len());
        sums.fill(0);
        for (row, weight) in window.iter().zip(weights) {
            sums.iter_mut().zip(row).for_each(|(sum, &value)| *sum += i32::from(value) * weight);
        }
        bytes.extend(sums.iter().copied().map(round_sum));
    }
    Bitmap::from_rgb(size, bytes)
}

fn filter_pixel(row: &[[u8; PIXEL_BYTES]], taps: &Taps) -> [u8; PIXEL_BYTES] {
    let mut sums = [0; PIXEL_BYTES];
    for (pixel, weight) in row[taps.first_index..].iter().zip(&taps.weights) {
        sums.iter_mut().zip(pixel).for_each(|(sum, &value)| *sum += i32::from(value) * weight);
    }
    sums.map(round_sum)
}

fn round_sum(sum: i32) -> u8 {
    ((sum + (1 << (FRACTION_BITS - 1))) >> FRACTION_BITS).clamp(0, 255) as u8
}

fn list_taps(input_count: usize, output_count: usize, filter: ResampleFilter) -> impl Iterator<Item = Taps> {
    let (radius, evaluate_filter): (f64, fn(f64) -> f64) = match filter {
        _ if input_count == output_count => (0.5, |_| 1.0),
        ResampleFilter::Bicubic => (2.0, evaluate_bicubic),
        ResampleFilter::Lanczos => (3.0, |x| compute_sinc(x) * compute_sinc(x / 3.0)),
    };
    let scale = input_count as f64 / output_count as f64;
    let (support, step) = (radius * scale.max(1.0), scale.max(1.0).recip());
    (0..output_count).map(move |output_index| {
        let center = (output_index as f64 + 0.5) * scale;
        let indexes = (center - support + 0.5) as usize..input_count.min((center + support + 0.5) as usize);
        let weights = indexes.clone().map(|index| evaluate_filter((index as f64 - center + 0.5) * step));
        let sum: f64 = weights.clone().sum();
        let weights = weights.map(|weight| (weight / sum * f64::from(1 << FRACTION_BITS)).round() as i32).collect();
        Taps { first_index: indexes.start, weights }
    })
}

/// The Catmull-Rom spline.
fn evaluate_bicubic(x: f64) -> f64 {
    match x.abs() {
        x @ ..1.0 => (1.5 * x - 2.5) * x * x + 1.0,
        x => (((x - 5.0) * x + 8.0) * x - 4.0) * -0.5,
    }
}

fn compute_sinc(x: f64) -> f64 {
    if x == 0.0 { 1.0 } else { libm::sin(x * PI) / (x * PI) }
}
