// Draws answer lag over time as SVG, with the events marked.
#include <cmath>

#include "base/fail.h"
#include "bench/report/report.h"

namespace freezeframe::bench {
namespace {

constexpr double width = 860;
constexpr double height = 320;
constexpr double left = 56;
constexpr double right = width - 20;
constexpr double top = 56;
constexpr double bottom = height - 44;
constexpr double promised_ms = 10;
constexpr std::size_t labelled_events_max = 12;

double ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

// 1, 2 or 5 times a power of ten, such that about five of them cover `span`.
double tick_step(double span) {
  const double power = std::pow(10, std::floor(std::log10(span / 6)));
  for (const double factor : {1, 2, 5}) {
    if (span / (factor * power) <= 6) return factor * power;
  }
  return 10 * power;
}

class Plot {
 public:
  explicit Plot(const Report& report)
      : report_(report),
        seconds_(ms(report.scenario.duration) / 1e3),
        lag_max_ms_(1.15 * std::max(promised_ms, ms(report.reads.answer.max))) {}

  std::string draw() {
    add(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {} {}" font-family="sans-serif" )"
        R"(font-size="12" fill="#444"><rect width="100%" height="100%" fill="#fff"/>)",
        width, height);
    draw_heading();
    draw_events();
    draw_axes();
    draw_line("#d1603d", [](const LagFigures::Column& column) { return column.worst; });
    draw_line("#1f5f8b", [](const LagFigures::Column& column) {
      return column.total / static_cast<std::int64_t>(column.reads);
    });
    return svg_ + "</svg>\n";
  }

 private:
  template <class... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    svg_ += fmt::format(format, std::forward<Args>(args)...) + "\n";
  }

  double x(double second) const { return left + (right - left) * std::min(second / seconds_, 1.0); }
  double x(Elapsed time) const { return x(ms(time - report_.scenario.warmup) / 1e3); }
  double y(double lag_ms) const { return bottom - (bottom - top) * lag_ms / lag_max_ms_; }

  void draw_heading() {
    const Histogram& lag = report_.reads.answer;
    add(R"(<text x="{}" y="22" font-size="15" fill="#111">Answer lag in ms: {} nodes, {:.3g} M )"
        R"(records/s, p99 {:.1f}, worst {:.1f}</text>)",
        left, report_.scenario.cluster.nodes(),
        static_cast<double>(report_.checks.findings.saved()) / seconds_ / 1e6,
        ms(lag.quantile(0.99)), ms(lag.max));
    add(R"(<text x="{}" y="22" text-anchor="end"><tspan fill="#d1603d">worst</tspan> and )"
        R"(<tspan fill="#1f5f8b">mean</tspan> of each {:.0f} ms</text>)",
        right, seconds_ * 1e3 / LagFigures::column_count);
  }

  void draw_events() {
    const std::vector<Occurrence> occurrences = report_.scenario.occurrences();
    for (const Occurrence& each : occurrences) {
      add(R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="#e0a100" opacity="0.16"/>)",
          x(each.from), top, std::max(x(each.until) - x(each.from), 1.0), bottom - top);
      if (occurrences.size() > labelled_events_max) continue;
      add(R"(<text x="{:.1f}" y="{}" fill="#8a6400">{}</text>)", x(each.from), top - 5,
          name_of(report_.scenario.events[each.event].fault));
    }
  }

  void draw_axes() {
    for (int tick = 0; tick * tick_step(lag_max_ms_) <= lag_max_ms_; ++tick) {
      const double lag = tick * tick_step(lag_max_ms_);
      add(R"(<path d="M{} {:.1f}H{}" stroke="#e4e4e4"/>)", left, y(lag), right);
      add(R"(<text x="{}" y="{:.1f}" text-anchor="end">{:g}</text>)", left - 8, y(lag) + 4, lag);
    }
    for (int tick = 0; tick * tick_step(seconds_) <= seconds_; ++tick) {
      const double second = tick * tick_step(seconds_);
      add(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)", x(second), bottom + 20,
          second);
    }
    add(R"(<path d="M{} {:.1f}H{}" stroke="#888" stroke-dasharray="5 4"/>)", left, y(promised_ms),
        right);
  }

  void draw_line(const char* colour, Duration (*lag_of)(const LagFigures::Column&)) {
    std::string points;
    for (std::size_t index = 0; index < LagFigures::column_count; ++index) {
      const LagFigures::Column& column = report_.reads.timeline[index];
      if (column.reads == 0) continue;
      const double second =
          (static_cast<double>(index) + 0.5) * seconds_ / LagFigures::column_count;
      points += fmt::format("{:.1f},{:.1f} ", x(second), y(ms(lag_of(column))));
    }
    add(R"(<polyline points="{}" fill="none" stroke="{}" stroke-width="1.2"/>)", points, colour);
  }

  const Report& report_;
  double seconds_;
  double lag_max_ms_;
  std::string svg_;
};

}  // namespace

std::string as_svg(const Report& report) { return Plot(report).draw(); }

}  // namespace freezeframe::bench
