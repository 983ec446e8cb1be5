// Connects the controls, and polls the cluster while the page is visible.

/** @import {World} from "./api.js" */
import { ApiClient, AuthorizationError } from "./api.js";
import { listLayers, OVERLAYS } from "./colors.js";
import { WorldMap } from "./map.js";
import {
  getElement,
  renderAudits,
  renderLegend,
  renderRegionDetails,
  renderStatus,
} from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const TOKEN_STORAGE_KEY = "zinc-flux-token";

const layerSelect = getElement("layer", HTMLSelectElement);
const overlaySelect = getElement("overlay", HTMLSelectElement);
const regionInput = getElement("region-id", HTMLInputElement);
const auditButton = getElement("run-audit", HTMLButtonElement);
const map = new WorldMap(getElement("map", HTMLCanvasElement), (region) => {
  regionInput.value = `${region ?? ""}`;
  updateSelection();
});

/** @type {ApiClient | undefined} */
let activeClient;
/** @type {World | undefined} */
let currentWorld;
let renderedAuditEpoch = 0;
/** @type {Map<string, string>} The latest error of each action that is failing. */
const errors = new Map();

/** @param {string | null} token */
function setToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token ?? "");
  activeClient = token ? new ApiClient(token) : undefined;
  errors.clear();
  getElement("sign-in").hidden = Boolean(token);
  getElement("sign-out").hidden = !token;
  getElement("dashboard").hidden = !token;
}

/** Takes the token from the URL fragment, which no server receives, or from this tab's storage. */
function loadToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  setToken(token ?? sessionStorage.getItem(TOKEN_STORAGE_KEY));
}

function updateSelection() {
  map.selectedRegion = regionInput.valueAsNumber;
  map.overlay = OVERLAYS[overlaySelect.value];
  renderRegionDetails(map.regions[map.selectedRegion]);
  map.scheduleDraw();
}

function updateLayers() {
  const layers = listLayers(currentWorld?.quantities.map(({ name }) => name) ?? []);
  const layer = layers.find(({ label }) => label === layerSelect.value) ?? layers[0];
  layerSelect.replaceChildren(...layers.map(({ label }) => new Option(label)));
  layerSelect.selectedIndex = layers.indexOf(layer);
  map.setLayer(layer);
  runAction("load the map", refreshMap);
}

/** @param {ApiClient} client */
async function refreshStatus(client) {
  const status = await client.getStatus();
  renderStatus(status);
  if (!status.world) return;
  const previousWorld = currentWorld;
  currentWorld = status.world;
  map.regions = status.regions;
  const isNewWorld = currentWorld.id !== previousWorld?.id;
  if (isNewWorld) map.viewport.setWorld(currentWorld);
  if (isNewWorld || currentWorld.quantities.length !== previousWorld?.quantities.length)
    updateLayers();
  updateSelection();
  if (status.last_audit && status.last_audit.epoch !== renderedAuditEpoch) {
    renderAudits(await client.listAudits());
    renderedAuditEpoch = status.last_audit.epoch;
  }
}

/** @param {ApiClient} client */
async function refreshMap(client) {
  await map.refreshTiles(client);
  renderLegend(map, currentWorld?.quantities ?? []);
}

/**
 * Runs `action` and shows its error until it next succeeds.
 * @param {string} description
 * @param {(client: ApiClient) => Promise<void>} action
 */
async function runAction(description, action) {
  const client = activeClient;
  if (!client) return;
  try {
    await action(client);
    errors.delete(description);
  } catch (error) {
    if (client !== activeClient) return;
    if (error instanceof AuthorizationError) setToken(null);
    errors.set(
      description,
      `Cannot ${description}: ${error instanceof Error ? error.message : error}.`,
    );
  }
  getElement("error").textContent = [...errors.values()].join(" ");
  getElement("dashboard").classList.toggle("stale", errors.has("load the status"));
}

/** @type {typeof runAction} */
async function repeatAction(description, action) {
  if (!document.hidden) await runAction(description, action);
  setTimeout(() => repeatAction(description, action), POLL_INTERVAL_MS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = getElement("token", HTMLInputElement);
  setToken(input.value.trim());
  input.value = "";
});
getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload();
});
getElement("zoom-in").addEventListener("click", () => map.viewport.multiplyZoom(2));
getElement("zoom-out").addEventListener("click", () => map.viewport.multiplyZoom(0.5));
getElement("zoom-reset").addEventListener("click", () => map.viewport.fitWorld());
layerSelect.addEventListener("change", updateLayers);
overlaySelect.addEventListener("change", updateSelection);
regionInput.addEventListener("input", () => {
  map.viewport.centerRegion(regionInput.valueAsNumber);
  updateSelection();
});
auditButton.addEventListener("click", async () => {
  auditButton.disabled = true;
  await runAction("run an audit", (client) => client.runAudit());
  auditButton.disabled = false;
});
window.addEventListener("hashchange", loadToken);

loadToken();
renderAudits([]);
repeatAction("load the status", refreshStatus);
repeatAction("load the map", refreshMap);
