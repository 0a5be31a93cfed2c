import { createElement, setChildren } from './components.js';
import { formatCompact, formatDayAndMinute, formatTimeOfDay } from './format.js';

const HEIGHT = 160;
const MARGIN = { top: 10, right: 8, bottom: 22, left: 52 };
const TICK_COUNT = 4;
const DAY_MS = 86_400_000;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  return setChildren(shape, children);
}

/** Returns the lowest integer of the form 1, 2 or 5 times a power of ten whose ticks reach `maxValue`. */
function computeTickStep(maxValue) {
  const minStep = Math.max(1, maxValue / TICK_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minStep);
}

/** Draws the axes, and the shapes that `drawData` returns for the two scales. */
function createChart({ width, fromMs, toMs, values, formatValue, description }, drawData) {
  const step = computeTickStep(Math.max(0, ...values.filter(Number.isFinite)));
  const scaleTime = (timeMs) => MARGIN.left + ((timeMs - fromMs) / (toMs - fromMs)) * (width - MARGIN.left - MARGIN.right);
  const scaleValue = (value) => MARGIN.top + (1 - value / (step * TICK_COUNT)) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const formatTick = toMs - fromMs < DAY_MS ? formatTimeOfDay : formatDayAndMinute;
  const ticks = Array.from({ length: TICK_COUNT + 1 }, (_, index) => {
    const y = scaleValue(index * step);
    const timeMs = fromMs + (index * (toMs - fromMs)) / TICK_COUNT;
    const anchor = { 0: 'start', [TICK_COUNT]: 'end' }[index] ?? 'middle';
    return [
      createShape('line', { x1: scaleTime(fromMs), x2: scaleTime(toMs), y1: y, y2: y }),
      createShape('text', { x: MARGIN.left - 8, y: y + 4, 'text-anchor': 'end' }, formatValue(index * step)),
      createShape('text', { x: scaleTime(timeMs), y: HEIGHT - 4, 'text-anchor': anchor }, formatTick(timeMs)),
    ];
  });
  return createShape('svg', { class: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': description },
    ticks, drawData(scaleTime, scaleValue));
}

/** Each series is `[label, field, tone]`. A point without a number in that field interrupts the line. */
export function createLineChart({ points, fromMs, toMs }, formatValue, series) {
  const values = series.flatMap(([, field]) => points.map((point) => point[field]));
  const description = series.map(([label]) => label).join(', ');
  const drawLines = (scaleTime, scaleValue) => series.map(([, field, tone]) => {
    const commands = points.map((point, index) => {
      if (!Number.isFinite(point[field])) {
        return '';
      }
      const position = `${scaleTime(point.timeMs).toFixed(1)} ${scaleValue(point[field]).toFixed(1)}`;
      // The empty segment makes an isolated point visible.
      return Number.isFinite(points[index - 1]?.[field]) ? `L${position}` : `M${position}h0`;
    });
    return createShape('path', { class: tone, d: commands.join('') });
  });
  return [
    createElement('div', { className: 'legend' },
      series.map(([label, , tone]) => createElement('span', { className: tone }, label))),
    createChart({ width: 580, fromMs, toMs, values, formatValue, description }, drawLines),
  ];
}

/** Each bar is `{ startMs, endMs, value, tooltip }`, and is clipped to the time range. */
export function createBarChart({ bars, fromMs, toMs }, description) {
  const values = bars.map((bar) => bar.value);
  const drawBars = (scaleTime, scaleValue) => bars.map((bar) => {
    const x = scaleTime(Math.max(fromMs, bar.startMs));
    const width = Math.max(1, scaleTime(Math.min(toMs, bar.endMs)) - x - 2);
    const height = Math.max(2, scaleValue(0) - scaleValue(bar.value));
    return createShape('rect', { x, y: scaleValue(0) - height, width, height, rx: 2 }, createShape('title', {}, bar.tooltip));
  });
  return createChart({ width: 1100, fromMs, toMs, values, formatValue: formatCompact, description }, drawBars);
}
