// Translates mouse, touch and keyboard input on the map.

/** @import {Viewport} from "./viewport.js" */

const CLICK_TOLERANCE_PIXELS = 4;
const WHEEL_PIXELS_PER_DOUBLING = 300;
const KEY_STEP_PIXELS = 80;

/**
 * @param {HTMLCanvasElement} canvas
 * @param {Viewport} viewport
 * @param {(region: number | undefined) => void} handleSelection
 */
export function bindGestures(canvas, viewport, handleSelection) {
  /** @type {Map<number, {x: number, y: number}>} The pressed pointers. */
  const pointers = new Map();
  let dragDistance = 0;
  canvas.addEventListener("pointerdown", ({ pointerId, offsetX: x, offsetY: y }) => {
    if (pointers.size === 0) dragDistance = 0;
    pointers.set(pointerId, { x, y });
    canvas.setPointerCapture(pointerId);
  });
  canvas.addEventListener("pointermove", ({ pointerId, offsetX: x, offsetY: y }) => {
    const previous = pointers.get(pointerId);
    if (!previous) return;
    pointers.set(pointerId, { x, y });
    dragDistance += Math.hypot(x - previous.x, y - previous.y);
    const [, other] = [...pointers].find(([id]) => id !== pointerId) ?? [];
    if (!other) return viewport.panMap(x - previous.x, y - previous.y);
    const previousDistance = Math.hypot(previous.x - other.x, previous.y - other.y);
    const factor = Math.hypot(x - other.x, y - other.y) / previousDistance;
    if (factor > 0 && Number.isFinite(factor)) viewport.zoomAtPoint(factor, other.x, other.y);
  });
  for (const type of /** @type {const} */ (["pointerup", "pointercancel"]))
    canvas.addEventListener(type, ({ pointerId }) => pointers.delete(pointerId));
  canvas.addEventListener("click", ({ offsetX, offsetY }) => {
    if (dragDistance <= CLICK_TOLERANCE_PIXELS)
      handleSelection(viewport.findRegion(offsetX, offsetY));
  });
  canvas.addEventListener("wheel", (event) => {
    event.preventDefault();
    const factor = 2 ** (-event.deltaY / WHEEL_PIXELS_PER_DOUBLING);
    viewport.zoomAtPoint(factor, event.offsetX, event.offsetY);
  });

  /** @type {Record<string, (() => void) | undefined>} */
  const keyActions = {
    ArrowLeft: () => viewport.panMap(KEY_STEP_PIXELS, 0),
    ArrowRight: () => viewport.panMap(-KEY_STEP_PIXELS, 0),
    ArrowUp: () => viewport.panMap(0, KEY_STEP_PIXELS),
    ArrowDown: () => viewport.panMap(0, -KEY_STEP_PIXELS),
    "+": () => viewport.multiplyZoom(2),
    "=": () => viewport.multiplyZoom(2),
    "-": () => viewport.multiplyZoom(0.5),
    Home: () => viewport.fitWorld(),
    Enter: () =>
      handleSelection(viewport.findRegion(canvas.clientWidth / 2, canvas.clientHeight / 2)),
    Escape: () => handleSelection(undefined),
  };
  canvas.addEventListener("keydown", (event) => {
    const action = keyActions[event.key];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  });
}
