use crate::TilePlan;
use crate::decoder::decode_image;
use layerpool_types::{ContentHash, GridSize, ImageLayout, ResampleFilter};

const TILED: ImageLayout = ImageLayout::Tiled { tile_edge: 16, longest_edge: 48 };
const WHOLE: ImageLayout = ImageLayout::Whole { edge_multiple: 32, min_area: 4096, max_area: 16_384 };

/// Stored pages depend on these pixels. If a decoder's release changes them, increment `PIXEL_VERSION`.
#[test]
fn tiles_have_the_golden_hash() {
    let files: [&[u8]; 3] = [
        include_bytes!("../fixtures/baseline.jpg"),
        include_bytes!("../fixtures/progressive.jpg"),
        include_bytes!("../fixtures/lossy.webp"),
    ];
    let mut bytes = Vec::new();
    for file in files {
        for (layout, filter) in [(TILED, ResampleFilter::Lanczos), (WHOLE, ResampleFilter::Bicubic)] {
            let image = decode_image(file.to_vec()).unwrap();
            bytes.extend(TilePlan::new(image.size, layout, filter).render_tiles(image));
        }
    }
    assert_eq!(format!("{:.16}", ContentHash::hash_bytes(&bytes)), "25a3df712ad0b126");
}

#[test]
fn no_shape_exceeds_the_largest_tile_or_grid() {
    for (width, height) in [(1, 1), (1, 200), (200, 1), (20_000, 100), (100, 20_000), (8000, 7999)] {
        let plan_tiles = |layout| TilePlan::new(GridSize { width, height }, layout, ResampleFilter::Bicubic);
        assert!((1024..=16_384).contains(&plan_tiles(WHOLE).tile_size.get_area()), "{width} x {height}");
        assert!((4..=10).contains(&plan_tiles(TILED).count_tiles()), "{width} x {height}");
    }
}
