// The map. Its cost does not grow with the world: it requests and paints a bounded number of
// samples, divided among the visible regions.

/**
 * @import {ApiClient, MapTile, Region} from "./api.js"
 * @import {Layer, Overlay} from "./colors.js"
 * @import {RegionPosition} from "./viewport.js"
 * @typedef {{width: number, height: number, columns: number[][]}} Tile
 * @typedef {{minimum: number, maximum: number}} ValueRange
 */
import { UNKNOWN_COLOR } from "./colors.js";
import { Viewport } from "./viewport.js";

/** Samples per quantity in one refresh. */
const MAX_SAMPLE_COUNT = 80000;
const MAX_RESOLUTION = 128;
const MAX_TILES_PER_REQUEST = 1024;
/** Further visible regions follow in the next refreshes, because each tile costs its leader a read. */
const MAX_TILES_PER_REFRESH = 8192;
const MIN_LABELED_REGION_PIXELS = 58;

export class WorldMap {
  /** @type {Region[]} */
  regions = [];
  /** @type {Overlay | undefined} */
  overlay;
  /** @type {number | undefined} */
  selectedRegion;
  /** @type {ValueRange[]} The range of each quantity of the layer; empty while unknown. */
  ranges = [];
  /** @type {Layer | undefined} */
  layer;
  /** @type {Map<number, Tile>} */
  #tiles = new Map();
  /** @type {Map<number, Region>} */
  regionsById = new Map();
  #canvas;
  #isDrawScheduled = false;
  /** The index among the visible regions at which the next refresh starts. */
  #nextTileIndex = 0;

  /** @param {HTMLCanvasElement} canvas */
  constructor(canvas) {
    this.#canvas = canvas;
    this.viewport = new Viewport(canvas, () => this.scheduleDraw());
  }

  /** @param {Layer | undefined} layer */
  setLayer(layer) {
    this.layer = layer;
    this.ranges = [];
    this.#tiles.clear();
  }

  /**
   * Replaces the regions' states, and discards the cells of those that are removed or have no leader.
   * @param {Region[]} regions
   */
  setRegions(regions) {
    this.regions = regions;
    this.regionsById = new Map(regions.map((region) => [region.id, region]));
    const tileCount = this.#tiles.size;
    for (const id of this.#tiles.keys()) if (!this.#hasLeader(id)) this.#tiles.delete(id);
    if (this.#tiles.size !== tileCount) this.#updateRanges();
  }

  /**
   * Reloads the visible regions that have a leader. One that answers late keeps its previous tile.
   * @param {ApiClient} client
   */
  async refreshTiles(client) {
    const layer = this.layer;
    if (!layer) return;
    const positions = this.viewport.listVisiblePositions();
    const resolution = selectResolution(positions.length);
    const visibleRegions = positions.map(({ id }) => id).filter((id) => this.#hasLeader(id));
    const firstIndex = this.#nextTileIndex < visibleRegions.length ? this.#nextTileIndex : 0;
    this.#nextTileIndex = firstIndex + MAX_TILES_PER_REFRESH;
    const regions = visibleRegions.slice(firstIndex, this.#nextTileIndex);
    for (let start = 0; start < regions.length; start += MAX_TILES_PER_REQUEST) {
      const page = regions.slice(start, start + MAX_TILES_PER_REQUEST);
      const tiles = await client.sampleMap(page, layer.quantities, resolution);
      if (layer !== this.layer) return;
      for (const tile of tiles) this.#tiles.set(tile.region, decodeTile(tile, layer));
      this.#updateRanges();
    }
    this.scheduleDraw();
  }

  /** @param {number} region */
  #hasLeader(region) {
    return typeof this.regionsById.get(region)?.leader === "number";
  }

  #updateRanges() {
    const quantities = this.#tiles.size > 0 ? (this.layer?.quantities ?? []) : [];
    this.ranges = quantities.map((_, index) => computeRange(this.#tiles.values(), index));
  }

  scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      this.#drawMap();
    });
  }

  #drawMap() {
    const canvas = this.#canvas;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    const positions = this.viewport.listVisiblePositions();
    if (!context || positions.length === 0) return;
    const origin = this.viewport.toScreen({ x: 0, y: 0 });
    const scale = this.viewport.getScale();
    context.scale(devicePixelRatio, devicePixelRatio);
    context.translate(origin.x, origin.y);
    context.font = "11px system-ui, sans-serif";
    context.imageSmoothingEnabled = false;
    if (this.layer) this.#drawCells(context, this.layer, positions, scale);
    for (const { id, x, y } of positions) {
      const region = this.regionsById.get(id);
      if (region) this.#drawRegion(context, region, x * scale, y * scale, scale);
    }
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {Layer} layer
   * @param {RegionPosition[]} positions
   * @param {number} scale
   */
  #drawCells(context, layer, positions, scale) {
    const resolution = selectResolution(positions.length);
    const left = positions.reduce((minimum, { x }) => Math.min(minimum, x), Infinity);
    const width = positions.reduce((maximum, { x }) => Math.max(maximum, x), 0) + 1 - left;
    const top = positions[0].y;
    const height = positions[positions.length - 1].y + 1 - top;
    const image = new ImageData(width * resolution, height * resolution);
    for (const { id, x, y } of positions) {
      const tile = this.#tiles.get(id);
      if (!tile) continue;
      const firstPixel = ((y - top) * image.width + x - left) * resolution;
      for (let row = 0; row < resolution; row++) {
        for (let column = 0; column < resolution; column++) {
          const levels = sampleLevels(tile, this.ranges, column / resolution, row / resolution);
          const offset = 4 * (firstPixel + row * image.width + column);
          image.data.set(layer.getColor(levels), offset);
          image.data[offset + 3] = 255;
        }
      }
    }
    const bitmap = new OffscreenCanvas(image.width, image.height);
    bitmap.getContext("2d")?.putImageData(image, 0, 0);
    context.drawImage(bitmap, left * scale, top * scale, width * scale, height * scale);
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {Region} region
   * @param {number} x
   * @param {number} y
   * @param {number} size
   */
  #drawRegion(context, region, x, y, size) {
    /** @type {(color: string, opacity: number) => void} */
    const fillRegion = (color, opacity) => {
      context.fillStyle = color;
      context.globalAlpha = opacity;
      context.fillRect(x, y, size, size);
      context.globalAlpha = 1;
    };
    /** @type {(color: string, width: number) => void} */
    const outlineRegion = (color, width) => {
      context.strokeStyle = color;
      context.lineWidth = width;
      context.strokeRect(x + width / 2, y + width / 2, size - width, size - width);
    };
    if (!this.#tiles.has(region.id)) fillRegion(UNKNOWN_COLOR, 0.5);
    const style = this.overlay?.(region);
    if (style && size < MIN_LABELED_REGION_PIXELS) {
      fillRegion(style.color, 0.6);
    } else if (style) {
      fillRegion(style.color, 0.1);
      outlineRegion(style.color, 1);
      context.fillRect(x, y, 8, 17);
      context.fillStyle = "#0f141acc";
      context.fillRect(x + 8, y, context.measureText(style.label).width + 8, 17);
      context.fillStyle = "#fff";
      context.fillText(style.label, x + 12, y + 12);
    }
    if (!["serving", "unknown"].includes(region.state)) fillRegion("#f22", 0.6);
    if (region.is_overloaded || region.command_overload) {
      context.fillStyle = "#ff8c2e";
      context.fill(
        new Path2D(`M${x + size} ${y + size} h${-size / 2} l${size / 2} ${-size / 2} z`),
      );
    }
    if (region.leader !== null && region.degraded_links.length > 0)
      outlineRegion("#f0c05a", Math.min(4, size / 4));
    if (region.closed_neighbors.length > 0) {
      context.setLineDash([6, 6]);
      outlineRegion("#000", Math.min(4, size / 4));
      context.setLineDash([]);
    }
    if (region.id === this.selectedRegion) outlineRegion("#fff", 2);
  }
}

/**
 * Returns an even resolution, so that a row offset by half a region starts on a whole pixel.
 * @param {number} regionCount
 */
function selectResolution(regionCount) {
  const resolution = 2 * Math.floor(Math.sqrt(MAX_SAMPLE_COUNT / regionCount) / 2);
  return Math.min(Math.max(resolution, 2), MAX_RESOLUTION);
}

/**
 * @param {MapTile} tile
 * @param {Layer} layer
 */
function decodeTile({ width, cells }, layer) {
  const columns = layer.quantities.map((name) => cells[name].map(Number));
  return { width, height: columns[0].length / width, columns };
}

/**
 * @param {Iterable<Tile>} tiles
 * @param {number} columnIndex
 */
function computeRange(tiles, columnIndex) {
  const range = { minimum: Infinity, maximum: 0 };
  for (const tile of tiles) {
    for (const value of tile.columns[columnIndex]) {
      range.minimum = Math.min(range.minimum, value);
      range.maximum = Math.max(range.maximum, value);
    }
  }
  return range;
}

/**
 * Returns each quantity's level at a point of `tile`.
 * @param {Tile} tile
 * @param {ValueRange[]} ranges
 * @param {number} x From 0 to below 1.
 * @param {number} y From 0 to below 1.
 */
function sampleLevels({ width, height, columns }, ranges, x, y) {
  const sampleIndex = Math.floor(y * height) * width + Math.floor(x * width);
  return ranges.map(
    ({ minimum, maximum }, index) =>
      (columns[index][sampleIndex] - minimum) / (maximum - minimum || 1),
  );
}
