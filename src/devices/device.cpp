#include "devices/device.h"

#include "devices/timing.h"
#include "formats/c37/data.h"
#include "runtime/monitoring/log.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

// `add` is given each PMU's place and flags, and gives room for its values, or null.
template <class Add>
void read_pmus(const c37::StreamConfig& config, const c37::Frame& frame, std::uint32_t time_flags,
               Add add) {
  const std::uint8_t* from = frame.body.data();
  for (std::size_t place = 0; const c37::Pmu& pmu : config.pmus) {
    const std::uint32_t flags = c37::flags_of(c37::load_big<std::uint16_t>(from), time_flags);
    if (std::uint8_t* values = add(place++, flags)) decode(pmu, from, values);
    from += pmu.data_size();
  }
}

// Makes a route's queue for each PMU.
struct QueueMaker : c37::StreamDecoder::Listener {
  void on_config(const c37::ConfigPtr& given) override {
    config = given;
    queues.resize(config->pmus.size());
    for (const c37::Pmu& pmu : config->pmus)
      sizes.push_back(size_of(layout_of(sensor_of(pmu, *config).channels)));
  }

  void on_data(const c37::Frame& frame, Instant arrival) override {
    on_some_data(frame, arrival, {});
  }

  void on_some_data(const c37::Frame& frame, Instant arrival,
                    const std::vector<bool>& left_out) override {
    const c37::FrameTime when = time_of(frame, config->time_base);
    read_pmus(*config, frame, when.flags, [&](std::size_t place, std::uint32_t flags) {
      const bool is_read = left_out.empty() || !left_out[place];
      return is_read ? Reading{when.time, arrival, flags}.append_to(queues[place], sizes[place])
                     : nullptr;
    });
  }

  c37::ConfigPtr config;
  std::vector<std::size_t> sizes;
  std::vector<Bytes> queues;
};

}  // namespace

Device::Device(DeviceSettings given, LinkHost& host, Router& router, Duration measuring_time)
    : Heard(given.label(), router),
      settings(std::move(given)),
      link(settings, host, *this),
      scales(host.is_paired),
      host_(host),
      measuring_time_(measuring_time) {
  link.on_former_host = [this](const std::string& former) { change_sender(former); };
  link.on_frames_held = [this] { note_frame(); };
  link.on_break = [this](Absence::Break kind) {
    absence_.on_break(kind);
    order_.on_break();
  };
  link.may_start = [this, &clock = host.clock] {
    const bool may = absence_.may_ask(clock.now(), limits_for(period()));
    tell();
    return may;
  };
  link.is_away = [this] { return is_away(); };
}

void Device::tick(Uptime now, Instant read_through) {
  const auto is_admitted = [](const RoutePtr& each) {
    return each->state == Route::State::admitted;
  };
  link.expect(lateness().in_force(), lateness().path, std::ranges::any_of(routes_, is_admitted));
  link.tick(now);
  if (now - timing::first_frame_awaited - 2 * period() > unjudged_since_) judge_unread_config();
  note_read(read_through, period(), link.is_disconnected());
}

// A concentrator may send its present before its past, and datagrams may overtake each other.
void Device::follow_order(std::optional<std::uint64_t> report, SensorTime time) {
  if (report && locked && routes_.size() == 1 && link.is_a_stream()) {
    order_.add(*report, time, last_delay, period());
  } else {
    order_.on_break();
  }
  if (std::exchange(in_order_from_, order_.from()) != in_order_from_) tell();
}

SensorSpec Device::spec_of(const c37::StreamConfig& told, std::size_t place) const {
  SensorSpec spec = sensor_of(told.pmus[place], told);
  if (!settings.name.empty())
    spec.name = settings.name + (told.pmus.size() == 1 ? "" : "/" + spec.name);
  add_tags(spec, settings.tags, settings.label_from(link.sender()));
  // Nothing shows which of them is which once their number has changed.
  const c37::Pmu& own = told.pmus[place];
  const auto twins = std::ranges::count_if(told.pmus, [&](const c37::Pmu& other) {
    return &other != &own && other.id == own.id && other.station == own.station &&
           sensor_of(other, told).channels == spec.channels;
  });
  if (twins > 0) spec.tags.push_back({std::string(c37::twins_tag), std::to_string(twins)});
  spec.timing.clock = settings.clock;
  spec.timing.path_delay = settings.path_delay;
  spec.sensor_class = settings.sensor_class;
  return spec;
}

PmuFacts Device::describe(std::size_t place) const {
  PmuFacts facts{spec_of(*config, place), label, config->data_rate};
  const c37::ConfigPtr second = link.retold_config();
  const bool is_retold = second && retells(*second, *config);
  if (config->kind == c37::FrameKind::config3)
    tag_config3(facts.spec, config->pmus[place], is_retold ? &second->pmus[place] : nullptr);
  if (!is_retold || !give_same_values(config->pmus[place], second->pmus[place])) return facts;
  SensorSpec plain = spec_of(*second, place);
  if (layout_of(plain.channels) == layout_of(facts.spec.channels))
    facts.by_config2 = std::move(plain);
  return facts;
}

// A configuration that no frame follows makes no sensor.
void Device::on_config(const c37::ConfigPtr& changed) {
  judge_unread_config();
  unjudged_since_ = steady_now();
  if (config && config->data_rate != changed->data_rate) missing.restart();
  order_.on_break();
  config = changed;
  routed_ = false;
}

// It learns of the change when it next asks, and may be killed first.
Duration Device::other_may_misread_for() const {
  return host_.is_paired ? link.recheck_period() + timing::last_config_wait : 0s;
}

// If its CFG-3 gives other values than its CFG-2, any that were read by the latter were wrong.
void Device::doubt_config2(Instant until) {
  const c37::ConfigPtr second = link.retold_config();
  const bool had_config3 = routed_config_ ? routed_config_->kind == c37::FrameKind::config3
                                          : link.last_run_had_config3();
  if (had_config3 || !second || !retells(*second, *config)) return;
  until += other_may_misread_for();
  for (std::size_t place = 0; place < config->pmus.size(); ++place) {
    if (give_same_values(config->pmus[place], second->pmus[place])) continue;
    misread_spans.push_back(
        {{spec_of(*second, place), label, config->data_rate}, {beginning_of_time, until}});
  }
}

void Device::note_marks(Instant arrival) {
  if (const c37::ConfigPtr& former = scales.config(); former && configs.read_by.empty()) {
    for (std::size_t place = 0; place < former->pmus.size(); ++place)
      configs.resumed.insert(ConfigMark::of(*former, place));
  }
  configs.first_read_at = std::min(configs.first_read_at, arrival);
  configs.present = marks_of_config(configs.read_by);
}

// A later gateway may get only the CFG-2, so that is the one to name if it gives the same values.
// `all` gets the marks of both kinds of frame.
std::vector<ConfigMark> Device::marks_of_config(std::set<ConfigMark>& all) const {
  std::vector<ConfigMark> marks;
  const c37::ConfigPtr second = link.retold_config();
  const bool is_retold = second && retells(*second, *config);
  for (std::size_t place = 0; place < config->pmus.size(); ++place) {
    ConfigMark& mark = marks.emplace_back(ConfigMark::of(*config, place));
    all.insert(mark);
    if (!is_retold || !give_same_values(config->pmus[place], second->pmus[place])) continue;
    mark = ConfigMark::of(*second, place);
    all.insert(mark);
  }
  return marks;
}

std::chrono::seconds Device::unchecked_max() {
  using std::chrono::ceil;
  using std::chrono::seconds;
  const Duration period = settings.address ? settings.asks_every : timing::config_period;
  unchecked_max_ = std::max({unchecked_max_, timing::unchecked_min, ceil<seconds>(3 * period)});
  if (const auto span = scales.unconfirmed(); span && span->to - span->from > unchecked_max_ / 2)
    unchecked_max_ = 8 * ceil<seconds>(span->to - span->from);
  return unchecked_max_;
}

// A PMU that is described as before keeps its route, so it never waits for another's new sensor.
void Device::find_routes() {
  std::vector<RoutePtr> routes;
  for (std::size_t place = 0; place < config->pmus.size(); ++place) {
    PmuFacts facts = describe(place);
    facts.config_tag = ConfigTag{configs.present[place], unchecked_max()}.text();
    const auto kept = std::ranges::find_if(
        routes_, [&](const RoutePtr& route) { return is_same(route->pmu.spec, facts.spec); });
    routes.push_back(kept != routes_.end() ? *kept : router_.add_route(std::move(facts), losses));
    if (kept != routes_.end()) routes_.erase(kept);
  }
  leave_routes();
  routes_ = std::move(routes);
  routed_config_ = config;
  tell();
}

void Device::leave_routes() {
  for (const RoutePtr& route : std::exchange(routes_, {})) route->current = false;
  router_.note_news();
}

void Device::on_data(const c37::Frame& frame, Instant read_arrival) {
  on_some_data(frame, read_arrival, {});
}

void Device::on_some_data(const c37::Frame& frame, Instant read_arrival,
                          const std::vector<bool>& left_out) {
  if (!std::exchange(routed_, true)) {
    doubt_config2(router_.retimed(read_arrival));
    doubt_former_config(&frame);
    note_marks(read_arrival);
    find_routes();
  }
  const c37::FrameTime when = time_of(frame, config->time_base);
  const Instant as_given{when.time.time_since_epoch()};
  const Duration delay = router_.retimed(read_arrival) - as_given;
  least_delay_ = std::min(least_delay_, delay);
  // The kernel gives only the arrival of a read's last frame. Others that gathered came earlier.
  const bool gathered =
      link.rested() && delay > usual_delay_ && delay < usual_delay_ + 2 * gathering_;
  const Instant arrival = gathered ? read_arrival - (delay - usual_delay_) : read_arrival;
  ++frames;
  last_arrival = router_.retimed(arrival);
  last_delay = last_arrival - as_given;
  std::optional<std::uint64_t> report;
  if (config->data_rate != 0 && (when.flags & flag::leap_second) == 0)
    report = report_number(when.time, config->data_rate);
  note_frame();
  follow_order(report, when.time);
  locked = true;
  read_pmus(*config, frame, when.flags, [&](std::size_t place, std::uint32_t flags) {
    locked = locked && (flags & flag::unlocked) == 0;
    const bool is_read = left_out.empty() || !left_out[place];
    return is_read ? router_.add(*routes_[place], {when.time, arrival, flags}) : nullptr;
  });
  scales.follow(config, frame, router_.retimed(read_arrival), delay);
  link.note_announcement(scales.is_announcing());
  // The seal cannot pass its later frames before this one is `lateness` old. So they may go unread
  // until then, and still count as offered. A clock that is tracked needs every arrival.
  link.allow_rest(locked ? gathering_ : 0s, read_arrival - delay + planned_lateness_ - gathering_);
  // A sender may hold a frame back until the last is read, and frames in one read share an arrival.
  if (std::max<Duration>(config->period(), locked && !measuring_ ? gathering_ : 0s) <
      2 * Source::gathering_max)
    link.hurry();
  if (report) missing.add(*report, last_delay, config->period());
  if (measuring_) [[unlikely]] {
    measurement.add(when.time, last_arrival, !locked);
    measuring_ = measurement.span() + 2 * config->period() < measuring_time_;
    if (!measuring_) router_.note_news();
  }
}

bool Device::take_left(const Link::Sender& former, const std::deque<c37::HeldFrames::Held>& left) {
  QueueMaker made;
  if (!link.read_left(former, left, made)) return false;
  for (std::size_t place = 0; place < made.queues.size(); ++place) {
    if (!made.queues[place].empty())
      router_.add_route(describe(place), losses, std::move(made.queues[place]))->current = false;
  }
  router_.put_ended_first();
  return true;
}

void Device::on_confirmed(Instant arrival) {
  scales.confirm(config, router_.retimed(link.asked_before(arrival)));
  // The answer to an earlier request says nothing of the last values.
  if (link.awaits_an_answer()) judgements_at_parting_ = scales.judgements();
}

// `frame` is the first that is read by the present configuration, or null.
void Device::doubt_former_config(const c37::Frame* frame) {
  if (std::exchange(unjudged_since_, never) == never) return;
  const c37::ConfigPtr& former = scales.config();
  const c37::ConfigPtr second = link.retold_config();
  if (!former || (second && *second == *former)) return;
  const Instant now = router_.retimed(host_.clock.now());
  DoubtedSpan span = scales.unconfirmed().value_or(
      DoubtedSpan{std::min(scales.confirmed_at(), now) - lateness().in_force(), now});
  if (host_.is_paired) span.to = std::max(span.to, now) + other_may_misread_for();
  doubt(scales.misread_before(*config, frame), span, "its configuration changed unannounced");
}

// The device may have been silenced for the change, and may undo it before it sends again.
void Device::judge_unread_config() {
  if (unjudged_since_ == never) return;
  doubt_former_config(nullptr);
  scales.note_judged();
  if (configs.read_by.empty() && configs.unread.empty()) marks_of_config(configs.unread);
}

void Device::doubt(const std::vector<std::size_t>& places, DoubtedSpan span, std::string_view why) {
  if (places.empty()) return;
  const c37::ConfigPtr& former = scales.config();
  const bool has_routes = former == routed_config_ && !routes_.empty();
  for (const std::size_t place : places) {
    misread_spans.push_back({has_routes
                                 ? routes_[place]->pmu
                                 : PmuFacts{spec_of(*former, place), label, former->data_rate},
                             span});
  }
  router_.note_news();
  const std::string first = format_instant(span.from);
  const std::string last = format_instant(span.to);
  misread = fmt::format("{}, so its values from {} to {} may be wrong", why, first, last);
  log_event(Level::error, "values_in_doubt",
            {{"device", label}, {"from", first}, {"to", last}, {"why", std::string(why)}});
}

Pace Device::take_pace(Duration default_lateness) {
  usual_delay_ = std::exchange(least_delay_, Duration::max());
  Pace pace{.delay = usual_delay_, .lateness = class_lateness};
  if (const std::optional<Duration> own = lateness().own)
    pace.lateness = std::min(*own, class_lateness.value_or(default_lateness));
  if (usual_delay_ == Duration::max()) usual_delay_ = 0s;
  bool steady = !measuring_ && settings.clock == ClockKind::trusted;
  for (const RoutePtr& route : routes_) {
    if (route->state != Route::State::admitted) continue;
    steady = steady && route->counted;
    if (std::ranges::count(pace.groups, route->group) == 0) pace.groups.push_back(route->group);
  }
  if (steady && config) pace.period = config->period();
  return pace;
}

void Device::gather_for(Duration span, Duration lateness) {
  gathering_ = span;
  planned_lateness_ = lateness;
}

void Device::change_settings(DeviceSettings changed) {
  const auto of_link = [](const DeviceSettings& each) {
    return std::tie(each.listen, each.from, each.interface, each.asks_for, each.encoding);
  };
  if (listed && of_link(changed) != of_link(settings)) unlist();
  settings = std::move(changed);
  if (!std::exchange(listed, true)) link.reopen();
  routed_ = false;
}

void Device::unlist() {
  listed = false;
  configs = {};
  absence_ = {};
  order_.on_break();
  link.close();
  missing.restart();
  leave_routes();
}

void Device::ask_last() {
  judgements_at_parting_ = scales.judgements();
  // The answer of a device that is announcing a change may be the configuration that is to come.
  const bool may_ask = frames > 0 && link.is_rechecked() && !scales.is_announcing();
  parting_ = may_ask && link.recheck_now() ? Parting::asked : Parting::unasked;
}

// A device that is not checked as it runs would have its whole connection in doubt, at each stop.
void Device::part(bool for_good) {
  link.close();
  judge_unread_config();
  const bool is_judged_here =
      settings.address ? link.is_rechecked() && (for_good || frames > 0) : for_good;
  if (parting_ != Parting::no && !has_last_answer() && is_judged_here) {
    doubt(scales.left_unconfirmed(), scales.unconfirmed().value_or(DoubtedSpan()),
          "it gave no last configuration");
  }
  parting_ = Parting::no;
}

void Device::change_sender(const std::string& host) {
  const RouteLosses own = losses;
  for (const RoutePtr& route : routes_) router_.shut(*route, Route::State::refused);
  losses = own;
  leave_routes();
  link.change_sender(host, std::exchange(frames, 0));
  missing.restart();
  measurement = {};
  measuring_ = true;
}

}  // namespace freezeframe::devices
