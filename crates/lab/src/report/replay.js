// Draws the data of replay.rs: a row for each lane, and a column for each region.
// Times are milliseconds from the start of the publish. The colours are those of chart.rs.
"use strict";
(() => {
  const root = document.getElementById("replay");
  const data = JSON.parse(root.dataset.replay);
  const [canvas, button, slider, output] =
    ["canvas", "button", "input", "output"].map((name) => root.querySelector(name));
  const pen = canvas.getContext("2d");

  const [SEA, TEAL, ALARM, MIST, SLATE, INK] =
    ["#1769aa", "#1a9e82", "#cd3c2d", "#cdd6de", "#647483", "#17232f"];
  const HOP_COLOURS = ["#eba028", "#9664b4", "#7ebce6"];
  const WIDTH = 1200, LEFT = 58, TOP = 24, CURVE_HEIGHT = 84;
  const SLOWDOWN = 8;
  // A packet within one region is in flight for a moment only. It is drawn for at least this long.
  const LEAST_FLIGHT = 30;

  const byId = new Map(data.validators.map((v) => [v.id, v]));
  const timed = data.validators.filter((v) => !v.absence);
  const finishes = timed.map((v) => v.done ?? Infinity).sort((a, b) => a - b);
  const fastest = Math.max(...data.validators.map((v) => v.mbps));
  const rowHeight = Math.max(22, Math.min(64, 480 / data.lanes));
  const bottom = TOP + rowHeight * data.lanes;
  const height = bottom + CURVE_HEIGHT;
  const columns = layOut();
  // It opens on a moment when all three hops are under way.
  let now = Math.round(0.55 * Math.min(finishes[finishes.length >> 1], data.end));
  let followed = null;
  let frame = null;

  // Gives each validator a place and a radius. A region is as wide as its fullest cell needs.
  function layOut() {
    const cells = data.regions.map(() => Array.from({ length: data.lanes }, () => []));
    data.validators.forEach((v) => cells[v.region][v.lane].push(v));
    const least = data.validators.length / data.lanes / 10;
    const shares = cells.map((column) => Math.max(least, ...column.map((cell) => cell.length)) + 1);
    const step = (WIDTH - LEFT) / shares.reduce((a, b) => a + b);
    let left = LEFT;
    return cells.map((column, region) => {
      const width = shares[region] * step;
      column.forEach((cell, lane) => cell.forEach((v, place) => {
        v.x = left + width / 2 + (place - (cell.length - 1) / 2) * step;
        v.y = TOP + (lane + 0.5) * rowHeight;
        v.radius = Math.min(0.46 * step, 0.38 * rowHeight) * (0.55 + 0.45 * v.mbps / fastest);
      }));
      left += width;
      return { name: data.regions[region], left: left - width, width };
    });
  }

  function write(text, x, y, align, colour = SLATE) {
    Object.assign(pen, { fillStyle: colour, textAlign: align });
    pen.fillText(text, x, y);
  }

  function line(points, colour, width) {
    Object.assign(pen, { strokeStyle: colour, lineWidth: width });
    pen.beginPath();
    points.forEach(([x, y]) => pen.lineTo(x, y));
    pen.stroke();
  }

  // A share of a disc, clockwise from the top.
  function disc(v, radius, colour, share = 1) {
    pen.fillStyle = colour;
    pen.beginPath();
    pen.moveTo(v.x, v.y);
    pen.arc(v.x, v.y, radius, -Math.PI / 2, (2 * share - 0.5) * Math.PI);
    pen.fill();
  }

  function drawGrid() {
    for (let lane = 0; lane < data.lanes; lane++) {
      pen.fillStyle = lane % 2 ? "#fff" : "#f4f6f8";
      pen.fillRect(0, TOP + lane * rowHeight, WIDTH, rowHeight);
      write(`lane ${lane}`, 6, TOP + (lane + 0.5) * rowHeight, "left");
    }
    for (const { name, left, width } of columns) {
      line([[left, 4], [left, bottom]], "#e3e8ed", 1);
      write(name, left + width / 2, TOP / 2, "center", INK);
    }
  }

  // The point at a share of a packet's way. Ways within a lane bow, so that they miss its circles.
  function along(from, to, share) {
    const bow = from.lane === to.lane ? Math.sign(to.x - from.x) * 0.48 * rowHeight : 0;
    const y = from.y + (to.y - from.y) * share - 4 * bow * share * (1 - share);
    return [from.x + (to.x - from.x) * share, y];
  }

  function trace(from, to, start, end, colour, width) {
    const steps = Array.from({ length: 9 }, (_, i) => start + (end - start) * i / 8);
    line(steps.map((share) => along(from, to, share)), colour, width);
  }

  function drawPackets(hop) {
    for (const [sender, receiver, arrives, delay] of data.packets[hop]) {
      const [from, to] = [byId.get(sender), byId.get(receiver)];
      if (!from || !to || (followed && from !== followed && to !== followed)) continue;
      const share = 1 - (arrives - now) / Math.max(delay, LEAST_FLIGHT);
      const isFlying = share >= 0 && share <= 1;
      if (followed ? share >= 0 : isFlying) {
        trace(from, to, 0, Math.min(share, 1), HOP_COLOURS[hop] + (followed ? "b0" : "38"), 1);
      }
      if (isFlying) {
        const tail = 16 / Math.max(16, Math.hypot(to.x - from.x, to.y - from.y));
        trace(from, to, Math.max(0, share - tail), share, HOP_COLOURS[hop], 2.2);
      }
    }
  }

  function drawValidator(v) {
    if (v.id === data.proposer) {
      disc(v, v.radius + 5, HOP_COLOURS[0]);
      disc(v, v.radius + 1, "#fff");
      disc(v, v.radius - 1, HOP_COLOURS[0]);
    } else if (v.absence) {
      disc(v, 0.6 * v.radius, MIST);
    } else if (v.done !== null && now >= v.done) {
      disc(v, v.radius, v.late ? ALARM : TEAL);
    } else {
      const colour = v.late && now > data.deadline ? ALARM : SEA;
      const [first, last] = v.receiving ?? [Infinity, Infinity];
      disc(v, v.radius, colour);
      disc(v, v.radius - 1, "#fff");
      if (now >= first) disc(v, v.radius, colour, Math.min(1, (now - first + 1) / (last - first + 1)));
    }
  }

  // The share of validators that have the block, up to now.
  function drawCurve() {
    const [top, base] = [bottom + 16, height - 4];
    const x = (time) => LEFT + (WIDTH - LEFT) * Math.min(time, data.end) / data.end;
    const y = (count) => base - (base - top) * count / timed.length;
    const done = finishes.filter((time) => time <= now);
    const steps = done.flatMap((time, i) => [[x(time), y(i)], [x(time), y(i + 1)]]);
    line([[LEFT, base], [WIDTH, base]], MIST, 1);
    for (const [name, colour] of [["floor", SLATE], ["deadline", ALARM]]) {
      if (data[name] > data.end) continue;
      line([[x(data[name]), top], [x(data[name]), base]], colour, 1);
      write(name, x(data[name]) - 5, top + (name === "floor" ? 7 : 23), "right", colour);
    }
    line([[x(0), y(0)], ...steps, [x(now), y(done.length)]], TEAL, 2.5);
    write("100%", LEFT - 8, top + 4, "right");
    write("0", LEFT - 8, base - 3, "right");
    return done.length;
  }

  function describe(v) {
    const end = v.absence ?? (v.done === null ? "never has it" : `has it at ${v.done} ms`);
    const start = v.receiving ? `first chunk at ${v.receiving[0]} ms, ` : "";
    return `validator ${v.id}, ${v.mbps} Mbps down: ${start}${end}`;
  }

  function draw() {
    const scale = canvas.clientWidth * devicePixelRatio / WIDTH;
    [canvas.width, canvas.height] = [WIDTH * scale, height * scale];
    pen.scale(scale, scale);
    Object.assign(pen, { font: "12px system-ui, sans-serif", textBaseline: "middle", lineCap: "round" });
    drawGrid();
    [2, 1, 0].forEach(drawPackets);
    data.validators.forEach(drawValidator);
    const count = drawCurve();
    slider.value = now;
    const news = followed ? describe(followed) : `${count} of ${timed.length} have the block`;
    output.textContent = `${(now / 1000).toFixed(3)} s · ${news}`;
  }

  function pause() {
    cancelAnimationFrame(frame);
    [frame, button.textContent] = [null, "Play"];
  }

  function play() {
    const [from, began] = [button.dataset.begun && now < data.end ? now : 0, performance.now()];
    const advance = () => {
      now = Math.min(data.end, from + (performance.now() - began) / SLOWDOWN);
      draw();
      if (now < data.end) frame = requestAnimationFrame(advance);
      else pause();
    };
    [button.textContent, button.dataset.begun] = ["Pause", "yes"];
    advance();
  }

  button.onclick = () => (frame === null ? play() : pause());
  slider.oninput = () => {
    pause();
    [now, button.dataset.begun] = [slider.valueAsNumber, "yes"];
    draw();
  };
  canvas.onpointermove = canvas.onpointerdown = canvas.onpointerleave = (event) => {
    const [x, y] = [event.offsetX, event.offsetY].map((px) => px * WIDTH / canvas.clientWidth);
    followed = data.validators.find((v) => Math.hypot(v.x - x, v.y - y) <= v.radius + 3) ?? null;
    draw();
  };
  addEventListener("resize", draw);
  draw();
})();
