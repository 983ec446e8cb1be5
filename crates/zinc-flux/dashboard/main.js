// Connects the controls, and polls the cluster while the page is visible.

/** @import {Audit, RegionCells, Status, World} from "./api.js" */
import { ApiClient, AuthorizationError } from "./api.js";
import { getOverlay, listLayers } from "./colors.js";
import { getElement } from "./elements.js";
import { bindGestures } from "./gestures.js";
import { renderAudits, renderHealth } from "./health.js";
import { WorldMap } from "./map.js";
import { renderBusiestRegions, renderHosts, renderLegend, renderNodes } from "./panels.js";
import { renderRegionDetails, sampleRegion } from "./region.js";

const MIN_POLL_INTERVAL_MS = 1000;
const MAX_STATUS_POLL_INTERVAL_MS = 10_000;
/** The status of 60,000 regions has 27 MB, so a large world is polled less often. */
const POLL_INTERVAL_MS_PER_REGION = 0.2;
const TOKEN_STORAGE_KEY = "zinc-flux-token";
const AUDIT_ACTION = "run an audit";

const tokenInput = getElement("token", HTMLInputElement);
const layerSelect = getElement("layer", HTMLSelectElement);
const overlaySelect = getElement("overlay", HTMLSelectElement);
const regionInput = getElement("region-id", HTMLInputElement);
const auditButton = getElement("run-audit", HTMLButtonElement);
const canvas = getElement("map", HTMLCanvasElement);
const map = new WorldMap(canvas);

/** @type {ApiClient | undefined} */
let activeClient;
/** @type {Set<string>} */
const nodeUrls = new Set();
/** @type {Status | undefined} Undefined while no node answers. */
let currentStatus;
/** @type {World | undefined} */
let currentWorld;
/** @type {Audit[]} */
let audits = [];
/** @type {RegionCells | undefined} */
let regionSample;
/** @type {Map<string, string>} The latest error of each action that is failing. */
const errors = new Map();

/** @param {string | null} token */
function setToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token ?? "");
  activeClient = token ? new ApiClient(token, nodeUrls) : undefined;
  errors.clear();
  getElement("sign-in").hidden = Boolean(token);
  for (const id of ["sign-out", "badges", "dashboard"]) getElement(id).hidden = !token;
  (token ? canvas : tokenInput).focus();
}

/** Takes the token from the URL fragment, which no server receives, or from this tab's storage. */
function loadToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  setToken(token ?? sessionStorage.getItem(TOKEN_STORAGE_KEY));
}

/** @param {number | undefined} region */
function selectRegion(region) {
  regionInput.value = `${region ?? ""}`;
  renderMapPanel();
  runAction("load the region", refreshRegion);
}

function renderMapPanel() {
  map.selectedRegion = regionInput.valueAsNumber;
  map.overlay = getOverlay(overlaySelect.value);
  map.scheduleDraw();
  if (!currentWorld) return;
  renderLegend(map, currentWorld.quantities);
  renderRegionDetails(currentWorld, map.regionsById.get(map.selectedRegion), regionSample);
}

function updateLayers() {
  const layers = listLayers(currentWorld?.quantities.map(({ name }) => name) ?? []);
  const layer = layers.find(({ label }) => label === layerSelect.value) ?? layers[0];
  layerSelect.replaceChildren(...layers.map(({ label }) => new Option(label)));
  layerSelect.selectedIndex = layers.indexOf(layer);
  map.setLayer(layer);
  runAction("load the map", refreshMap);
}

/** @param {World} world */
function setWorld(world) {
  const previousWorld = currentWorld;
  currentWorld = world;
  map.viewport.arrangeRegions(
    world.grid,
    map.regions.map(({ id }) => id),
  );
  if (world.id !== previousWorld?.id) {
    map.viewport.fitWorld();
    audits = [];
    regionSample = undefined;
  }
  if (world.id !== previousWorld?.id || world.quantities.length !== previousWorld.quantities.length)
    updateLayers();
}

/** @param {Status | undefined} status */
function setStatus(status) {
  currentStatus = status;
  if (status?.world) {
    map.setRegions(status.regions);
    setWorld(status.world);
  } else {
    const unknownState = {
      state: "unknown",
      leader: null,
      is_overloaded: false,
      command_overload: undefined,
    };
    map.setRegions(map.regions.map((region) => ({ ...region, ...unknownState })));
  }
  renderHealth(status);
  renderAudits(audits, status, currentWorld?.quantities ?? []);
  renderNodes(status?.nodes ?? []);
  renderHosts(status?.hosts);
  renderBusiestRegions(map.regions);
  renderMapPanel();
}

/** @param {ApiClient} client */
async function refreshStatus(client) {
  try {
    setStatus(await client.getStatus());
  } catch (error) {
    if (!(error instanceof AuthorizationError)) setStatus(undefined);
    throw error;
  }
}

/** @param {ApiClient} client */
async function refreshAudits(client) {
  const lastAudit = currentStatus?.last_audit;
  // A restore or a recovery can repeat an epoch.
  const listedAudit = audits.at(-1);
  const isListed =
    lastAudit?.epoch === listedAudit?.epoch &&
    lastAudit?.unix_time_ms === listedAudit?.unix_time_ms;
  if (!lastAudit || isListed) return;
  const worldId = currentWorld?.id;
  const newAudits = await client.listAudits();
  if (worldId !== currentWorld?.id) return;
  audits = newAudits;
  errors.delete(AUDIT_ACTION);
  renderAudits(audits, currentStatus, currentWorld?.quantities ?? []);
}

/** @param {ApiClient} client */
async function refreshMap(client) {
  await map.refreshTiles(client);
  renderMapPanel();
}

/** @param {ApiClient} client */
async function refreshRegion(client) {
  const region = map.regionsById.get(regionInput.valueAsNumber);
  if (!currentWorld || !region || region.leader === null) return;
  /** @type {RegionCells | undefined} */
  let sample;
  try {
    sample = await sampleRegion(client, currentWorld, region);
  } finally {
    if (region.id === regionInput.valueAsNumber) regionSample = sample;
    renderMapPanel();
  }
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
}

/**
 * Runs `action` repeatedly, with a pause of `getIntervalMs()` or `MIN_POLL_INTERVAL_MS`, whichever is longer.
 * @param {string} description
 * @param {(client: ApiClient) => Promise<void>} action
 */
async function repeatAction(description, action, getIntervalMs = () => 0) {
  if (!document.hidden) await runAction(description, action);
  const intervalMs = Math.max(MIN_POLL_INTERVAL_MS, getIntervalMs());
  setTimeout(() => repeatAction(description, action, getIntervalMs), intervalMs);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
});
getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload();
});
getElement("zoom-in").addEventListener("click", () => map.viewport.multiplyZoom(2));
getElement("zoom-out").addEventListener("click", () => map.viewport.multiplyZoom(0.5));
getElement("zoom-reset").addEventListener("click", () => map.viewport.fitWorld());
getElement("dashboard").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLElement) || !target.dataset.region) return;
  map.viewport.centerRegion(Number(target.dataset.region));
  selectRegion(Number(target.dataset.region));
});
layerSelect.addEventListener("change", updateLayers);
overlaySelect.addEventListener("change", renderMapPanel);
regionInput.addEventListener("input", () => {
  map.viewport.centerRegion(regionInput.valueAsNumber);
  renderMapPanel();
});
auditButton.addEventListener("click", async () => {
  auditButton.disabled = true;
  await runAction(AUDIT_ACTION, (client) => client.runAudit());
  auditButton.disabled = false;
});
window.addEventListener("hashchange", loadToken);
bindGestures(canvas, map.viewport, selectRegion);

loadToken();
repeatAction("load the status", refreshStatus, () =>
  Math.min(map.regions.length * POLL_INTERVAL_MS_PER_REGION, MAX_STATUS_POLL_INTERVAL_MS),
);
repeatAction("load the audits", refreshAudits);
repeatAction("load the map", refreshMap);
repeatAction("load the region", refreshRegion);
