// Water that levels out across a grid of regions, computed in floating point.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "handles.hpp"

constexpr uint16_t kWater = 0;
constexpr uint32_t kColumnCount = 3;
constexpr uint32_t kRegionCount = 6;
constexpr size_t kRegionWidth = 32;
constexpr size_t kCellCount = kRegionWidth * kRegionWidth;
// The offsets of each cell's south and east edge. A row of zeros precedes each block.
constexpr size_t kSouth = kRegionWidth;
constexpr size_t kEast = kSouth + kCellCount;
constexpr size_t kEdgeCount = kEast + kCellCount;
constexpr double kUnitsPerMeter = 1e6;
// The share of a difference in depth that flows in one tick.
constexpr double kFlowFraction = 0.05;

// Creates a world in which region N starts with N + 1 meters of water.
inline void create_lake(const ZfNode* node, uint32_t node_count) {
  std::vector<uint64_t> cells;
  for (uint32_t region = 0; region < kRegionCount; ++region) {
    cells.insert(cells.end(), kCellCount, static_cast<uint64_t>((region + 1) * kUnitsPerMeter));
  }
  const ZfQuantity water{.name = "water", .escrow_bound = 0, .initial_cells = cells.data()};
  const ZfWorld world{.name = "lake",
                      .node_count = node_count,
                      .topology = ZF_TOPOLOGY_GRID,
                      .column_count = kColumnCount,
                      .row_count = kRegionCount / kColumnCount,
                      .region_width = kRegionWidth,
                      .region_height = kRegionWidth,
                      .tick_hz = 60,
                      .quantities = &water,
                      .quantity_count = 1};
  check_status(zf_node_create_world(node, &world, 120'000));
}

// The physics of one region. It holds no conserved state, so a new leader starts with a new one.
class LakePhysics {
 public:
  void run_tick(ZfTick* tick) {
    level_interior(tick);
    const uint16_t link_count = get_output<ZfRegionView>(zf_tick_get_region, tick).link_count;
    while (border_quantizers_.size() < link_count) {
      border_quantizers_.push_back(create_quantizer(kRegionWidth));
    }
    for (uint16_t link = 0; link < link_count; ++link) {
      level_border(tick, link);
    }
    check_status(zf_tick_publish_halo(tick, kWater));
  }

 private:
  static Handle<ZfQuantizer> create_quantizer(size_t element_count) {
    return create_handle<ZfQuantizer>(zf_quantizer_create, element_count, kUnitsPerMeter);
  }

  // Returns the meters that flow from a cell with `units` to one with `neighbor_units`.
  static double compute_flux(uint64_t units, uint64_t neighbor_units) {
    return static_cast<double>(static_cast<int64_t>(units - neighbor_units)) *
           (kFlowFraction / kUnitsPerMeter);
  }

  // Quantizes each edge's flux, not each cell's change, so that the deltas sum to exactly zero.
  void level_interior(ZfTick* tick) {
    const auto cells = get_output<ZfColumnView>(zf_tick_get_cells, tick, kWater);
    if (cells.length != kCellCount) {
      throw std::runtime_error("the region's cell_count differs from that of the lake");
    }
    for (size_t cell = 0; cell + kRegionWidth < kCellCount; ++cell) {
      fluxes_[kSouth + cell] = compute_flux(cells.values[cell], cells.values[cell + kRegionWidth]);
    }
    for (size_t cell = 0; cell + 1 < kCellCount; ++cell) {
      fluxes_[kEast + cell] = compute_flux(cells.values[cell], cells.values[cell + 1]);
    }
    for (size_t cell = kRegionWidth - 1; cell < kCellCount; cell += kRegionWidth) {
      fluxes_[kEast + cell] = 0;
    }
    check_status(zf_quantizer_quantize_signed(interior_quantizer_.get(), fluxes_.data(),
                                              amounts_.data(), fluxes_.size()));
    std::array<int64_t, kCellCount> deltas{};
    for (size_t cell = 0; cell < kCellCount; ++cell) {
      const int64_t inflow = amounts_[kSouth + cell - kRegionWidth] + amounts_[kEast + cell - 1];
      deltas[cell] = inflow - amounts_[kSouth + cell] - amounts_[kEast + cell];
    }
    check_status(zf_tick_apply_deltas(tick, kWater, 0, deltas.data(), deltas.size()));
  }

  // Sends only outflow; the neighbor computes the opposite direction.
  void level_border(ZfTick* tick, uint16_t link) {
    ZfColumnView halo{};
    const ZfStatus status = zf_tick_get_halo(tick, link, kWater, &halo);
    if (status == ZF_STATUS_NOT_FOUND) {
      return;
    }
    check_status(status);
    const auto cells = get_output<ZfColumnView>(zf_tick_get_cells, tick, kWater);
    const auto border = get_output<ZfLinkView>(zf_tick_get_link, tick, link);
    std::array<double, kRegionWidth> fluxes{};
    for (size_t pair = 0; pair < border.pair_count; ++pair) {
      fluxes.at(pair) =
          std::max(0.0, compute_flux(cells.values[border.local_cells[pair]], halo.values[pair]));
    }
    std::array<uint64_t, kRegionWidth> amounts{};
    std::array<uint64_t, kRegionWidth> accepted_amounts{};
    check_status(zf_quantizer_quantize_unsigned(border_quantizers_[link].get(), fluxes.data(),
                                                amounts.data(), fluxes.size()));
    check_status(zf_tick_send(tick, link, kWater, amounts.data(), accepted_amounts.data(),
                              amounts.size(), nullptr));
  }

  std::array<double, kEdgeCount> fluxes_{};
  std::array<int64_t, kEdgeCount> amounts_{};
  Handle<ZfQuantizer> interior_quantizer_ = create_quantizer(kEdgeCount);
  std::vector<Handle<ZfQuantizer>> border_quantizers_;
};
