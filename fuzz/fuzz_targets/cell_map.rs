#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| zinc_flux_sim::fuzz::fuzz_cell_map(input));
