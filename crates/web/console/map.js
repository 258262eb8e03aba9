// A canvas that shows a layer of the sky, and can be dragged, zoomed, pointed at and clicked.

import { drawCone, drawGrid, drawSpecks } from "./overlay.js";
import { rasterise } from "./raster.js";
import { FRAMES } from "./sphere.js";
import { View } from "./view.js";

/** While the view moves, the last picture is stretched. It is painted anew after so long a pause. */
const SETTLE_MS = 120;
const LONGEST_CLICK_PIXELS = 4;

export class SkyMap {
  #canvas;
  #view = new View(FRAMES.equatorial, 0, 0);
  #layer = null;
  #unreachable = [];
  #cone = null;
  #picture = null;
  #settling;

  /** `onPoint` and `onPick` are given a direction, which for the first is null off the sky. */
  constructor(canvas, { onPoint, onPick }) {
    this.#canvas = canvas;
    const pixel = (event) => [event.offsetX, event.offsetY];
    let draggedPixels = 0;
    canvas.onpointerdown = (event) => {
      draggedPixels = 0;
      canvas.setPointerCapture(event.pointerId);
      onPoint(this.#view.directionAt(pixel(event)));
    };
    canvas.onpointermove = (event) => {
      if (event.buttons) {
        draggedPixels += Math.hypot(event.movementX, event.movementY);
        this.#look(this.#view.moved(event.movementX, event.movementY));
      }
      onPoint(this.#view.directionAt(pixel(event)));
    };
    // A finger leaves as soon as it is lifted, and what it pointed at must stay to be read.
    canvas.onpointerleave = ({ pointerType }) => {
      if (pointerType !== "touch") onPoint(null);
    };
    canvas.onclick = (event) => {
      const direction = this.#view.directionAt(pixel(event));
      if (direction && draggedPixels <= LONGEST_CLICK_PIXELS) onPick(direction);
    };
    canvas.onwheel = (event) => {
      // When there is no further to zoom out, the wheel is the page's.
      if (this.#view.zoom === 1 && event.deltaY >= 0) return;
      event.preventDefault();
      this.zoom(2 ** (-event.deltaY / 300), pixel(event));
    };
    const fit = () => this.#look(this.#view.resized(canvas.clientWidth, canvas.clientHeight));
    new ResizeObserver(fit).observe(canvas);
  }

  zoom(factor, pixel) {
    this.#look(this.#view.zoomed(factor, pixel));
  }

  show(layer, frame, unreachable) {
    const { clientWidth, clientHeight } = this.#canvas;
    const view = frame === this.#view.frame ? this.#view : new View(frame, 0, 0);
    this.#view = view.resized(clientWidth, clientHeight);
    [this.#layer, this.#unreachable] = [layer, unreachable];
    this.#paint();
  }

  showCone(cone) {
    this.#cone = cone;
    this.#draw();
  }

  #look(view) {
    this.#view = view;
    this.#draw();
    clearTimeout(this.#settling);
    this.#settling = setTimeout(() => this.#paint(), SETTLE_MS);
  }

  #paint() {
    const view = this.#view;
    this.#picture = this.#layer && { view, image: rasterise(view, this.#layer, this.#unreachable) };
    this.#draw();
  }

  #draw() {
    const [canvas, view] = [this.#canvas, this.#view];
    canvas.width = Math.ceil(view.width * devicePixelRatio);
    canvas.height = Math.ceil(view.height * devicePixelRatio);
    const pen = canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.save();
    pen.ellipse(...view.fromPlane([0, 0]), 2 * view.scale - 1, view.scale - 0.5, 0, 0, 2 * Math.PI);
    pen.clip();
    if (this.#picture) {
      const { view: then, image } = this.#picture;
      const stretch = view.scale / then.scale / devicePixelRatio;
      const corner = view.fromPlane(then.toPlane([0, 0]));
      pen.drawImage(image, ...corner, image.width * stretch, image.height * stretch);
    }
    pen.restore();
    drawGrid(pen, view);
    drawSpecks(pen, view, this.#layer?.specks ?? [], "#f0dc96");
    drawSpecks(pen, view, this.#unreachable, "#ff5d73");
    if (this.#cone) drawCone(pen, view, this.#cone);
  }
}
