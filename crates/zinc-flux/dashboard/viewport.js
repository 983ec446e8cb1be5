// Positions, panning and zooming. In world coordinates, each region is a unit square.

/**
 * @import {Grid} from "./api.js"
 * @typedef {{id: number, x: number, y: number}} RegionPosition
 */

export class Viewport {
  /** @type {RegionPosition[]} */
  positions = [];
  #canvas;
  #handleChange;
  #size = { x: 1, y: 1 };
  #center = { x: 0, y: 0 };
  #zoom = 1;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {() => void} handleChange
   */
  constructor(canvas, handleChange) {
    this.#canvas = canvas;
    this.#handleChange = handleChange;
    new ResizeObserver(handleChange).observe(canvas);
  }

  /**
   * Returns the region at a point of the canvas.
   * @param {number} screenX
   * @param {number} screenY
   */
  findRegion(screenX, screenY) {
    const { x, y } = this.#toWorld(screenX, screenY);
    return this.positions.find(
      (position) => position.y === Math.floor(y) && Math.floor(x - position.x) === 0,
    )?.id;
  }

  /**
   * Moves the map by a distance in CSS pixels.
   * @param {number} offsetX
   * @param {number} offsetY
   */
  panMap(offsetX, offsetY) {
    this.#moveCenter(-offsetX / this.getScale(), -offsetY / this.getScale());
  }

  /**
   * Zooms so that a point of the canvas stays where it is.
   * @param {number} factor
   * @param {number} screenX
   * @param {number} screenY
   */
  zoomAtPoint(factor, screenX, screenY) {
    const before = this.#toWorld(screenX, screenY);
    this.multiplyZoom(factor);
    const after = this.#toWorld(screenX, screenY);
    this.#moveCenter(before.x - after.x, before.y - after.y);
  }

  /**
   * Arranges the regions. Those outside `grid` fill further rows below it, in order of ID.
   * @param {Grid | null} grid
   * @param {number[]} ids In ascending order.
   */
  arrangeRegions(grid, ids) {
    const [gridColumnCount, gridRowCount] = [grid?.column_count ?? 0, grid?.row_count ?? 0];
    const rowOffset = grid?.topology === "hexagonal_torus" ? 0.5 : 0;
    const gridIds = ids.filter((id) => id < gridColumnCount * gridRowCount);
    const otherIds = ids.slice(gridIds.length);
    const columnCount = Math.max(gridColumnCount, Math.ceil(Math.sqrt(otherIds.length)), 1);
    const firstOtherRow = grid ? gridRowCount + 1 : 0;
    this.positions = [
      ...gridIds.map((id) => {
        const y = Math.floor(id / gridColumnCount);
        return { id, x: (id + y * rowOffset) % gridColumnCount, y };
      }),
      ...otherIds.map((id, index) => {
        return { id, x: index % columnCount, y: firstOtherRow + Math.floor(index / columnCount) };
      }),
    ];
    this.#size = { x: columnCount + rowOffset, y: (this.positions.at(-1)?.y ?? 0) + 1 };
    this.multiplyZoom(1);
  }

  fitWorld() {
    this.#zoom = 1;
    this.#moveCenter(0, 0);
  }

  /** @param {number} factor */
  multiplyZoom(factor) {
    const maxZoom = Math.max(this.#size.x, this.#size.y);
    this.#zoom = Math.min(Math.max(this.#zoom * factor, 1), maxZoom);
    this.#moveCenter(0, 0);
  }

  /** @param {number} region */
  centerRegion(region) {
    const position = this.positions.find(({ id }) => id === region);
    if (!position) return;
    this.#moveCenter(position.x + 0.5 - this.#center.x, position.y + 0.5 - this.#center.y);
  }

  /** Returns the size of a region in CSS pixels. */
  getScale() {
    const { clientWidth, clientHeight } = this.#canvas;
    return this.#zoom * (Math.min(clientWidth / this.#size.x, clientHeight / this.#size.y) || 1);
  }

  /** @param {{x: number, y: number}} point */
  toScreen({ x, y }) {
    const origin = this.#toWorld(0, 0);
    return { x: (x - origin.x) * this.getScale(), y: (y - origin.y) * this.getScale() };
  }

  listVisiblePositions() {
    const start = this.#toWorld(0, 0);
    const end = this.#toWorld(this.#canvas.clientWidth, this.#canvas.clientHeight);
    return this.positions.filter(
      ({ x, y }) => x + 1 > start.x && x < end.x && y + 1 > start.y && y < end.y,
    );
  }

  /**
   * @param {number} screenX
   * @param {number} screenY
   */
  #toWorld(screenX, screenY) {
    return {
      x: this.#center.x + (screenX - this.#canvas.clientWidth / 2) / this.getScale(),
      y: this.#center.y + (screenY - this.#canvas.clientHeight / 2) / this.getScale(),
    };
  }

  /**
   * Moves the center as far as the world's edges permit.
   * @param {number} offsetX
   * @param {number} offsetY
   */
  #moveCenter(offsetX, offsetY) {
    /** @type {(center: number, size: number) => number} */
    const clampCenter = (center, size) => {
      const margin = size / this.#zoom / 2;
      return Math.min(Math.max(center, margin), size - margin);
    };
    this.#center = {
      x: clampCenter(this.#center.x + offsetX, this.#size.x),
      y: clampCenter(this.#center.y + offsetY, this.#size.y),
    };
    this.#handleChange();
  }
}
