//! What the members of a group hold: their heads of stored pages, their logits, and their part of the profile.

use super::*;
use layerpool_engine::Block;

fn create_member(fixture: &Fixture, share: Share, head_share: Share) -> StageModel {
    let header = fixture.model.get_header();
    let load_part = |&key| {
        let share = if key == ShardKey::Head { head_share } else { share };
        Arc::new(load_shard(header, key, share, Isa::detect_best(), &mut fixture.model.open_shard(key)).unwrap())
    };
    let shards = header.shards.keys().map(load_part).collect();
    StageModel::new(header, 0..fixture.get_layer_count(), share, shards, 1).unwrap()
}

#[test]
fn the_logits_of_members_join_to_those_of_the_whole_head() {
    let spec = SyntheticSpec { vocabulary_size: 1000, ..SyntheticSpec::build_small("llama") };
    let (fixture, mut pool) = (Fixture::new(&spec), create_pool());
    let mut whole_stage = fixture.create_stage(0..1, 1);
    let activations = embed_tokens(&whole_stage, &Vec::from_iter(0..15));
    let expected = compute_logits(&mut whole_stage, &mut pool, &activations);
    for has_whole_head in [false, true] {
        let mut joined = vec![Vec::new(); expected.len()];
        for share in Share::divide_whole(&[3.0, 0.001, 2.0, 4.0]) {
            let mut member = create_member(&fixture, share, if has_whole_head { Share::WHOLE } else { share });
            assert_eq!(member.get_vocabulary_range().start, joined[0].len());
            let logits = compute_logits(&mut member, &mut pool, &activations);
            joined.iter_mut().zip(logits).for_each(|(row, part)| row.extend(part));
        }
        assert!(joined == expected, "has_whole_head {has_whole_head}");
    }
}

#[test]
fn a_section_of_a_page_has_the_same_bytes_under_every_share() {
    for architecture in ["llama", "minimax-m2", "glm-dsa", "gpt-oss", "qwen35moe", "deepseek4"] {
        let spec = SyntheticSpec { head_count: 12, kv_head_count: 4, ..SyntheticSpec::build_small(architecture) };
        let (fixture, mut pool) = (Fixture::new(&spec), create_pool());
        let (profile, layers) = (build_profile(fixture.model.get_header()).unwrap(), 0..fixture.get_layer_count());
        let mut export_sections = |share: Share| {
            let mut member = create_member(&fixture, share, share);
            let activations = &mut embed_tokens(&member, &Vec::from_iter(0..PAGE_TOKENS));
            for layer in layers.clone() {
                let segment = Segment { activations, start_position: 0, page_table: &[0], state: Default::default() };
                member
                    .compute_terms(&mut pool, layer, Block::Attention, &mut [segment], &mut [&mut Default::default()])
                    .unwrap();
            }
            let (sections, section_bytes) =
                (profile.list_page_sections(layers.clone(), share), member.get_section_bytes());
            let mut bytes = vec![1; sections.len() * section_bytes];
            member.access_page(0, PageAccess::Export(&mut bytes)).unwrap();
            Vec::from_iter(sections.into_iter().zip(bytes.chunks(section_bytes).map(Vec::from)))
        };
        let expected = export_sections(Share::WHOLE);
        let mut sections =
            Vec::from_iter(Share::divide_whole(&[3.0, 0.001, 2.0, 4.0]).into_iter().flat_map(export_sections));
        sections.sort();
        sections.dedup();
        assert!(!expected.is_empty() && sections == expected, "{architecture}");
    }
}

#[test]
fn equal_shares_of_real_shapes_have_nearly_equal_costs() {
    for preset in [Preset::Studio, Preset::Glm, Preset::DeepSeek] {
        let model = SyntheticSpec { layer_count: 4, ..preset.get_spec() }.open_model().unwrap();
        let profile = build_profile(model.get_header()).unwrap();
        for member_count in [2, 3, 4, 5, 6, 8] {
            for share in Share::divide_whole(&vec![1.0; member_count]) {
                let (part, whole) = (profile.select_layer_share(3, share), &profile.layers[3]);
                let ratios = [(part.resident_bytes, whole.resident_bytes), (part.expert_bytes, whole.expert_bytes)]
                    .map(|(part, whole)| member_count as f64 * part as f64 / whole as f64);
                assert!(ratios.iter().all(|ratio| (0.98..1.05).contains(ratio)), "{preset:?}, {share:?}: {ratios:?}");
            }
        }
    }
}
