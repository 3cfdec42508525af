// Turns one device's frames into records on its PMUs' routes, and keeps count of them.
#pragma once

#include "devices/config_mark.h"
#include "devices/frame_order.h"
#include "devices/heard.h"
#include "devices/link.h"
#include "devices/misread_span.h"
#include "devices/read_plan.h"
#include "devices/scale_watch.h"

namespace freezeframe::devices {

class Device : public Heard, public c37::StreamDecoder::Listener {
 public:
  struct Configs {
    std::vector<ConfigMark> present;  // One for each route.
    std::set<ConfigMark> read_by;     // Since it was last listed, in either kind of frame.
    std::set<ConfigMark> resumed;     // The last before that, if it is known.
    std::set<ConfigMark> unread;      // One that came before any was read by, in either kind.
    Instant first_read_at = end_of_time;
  };

  Device(DeviceSettings given, LinkHost& host, Router& router, Duration measuring_time);

  const Waits& waits() const override { return settings.waits; }

  // As `Link::tick`. All that came by `read_through` has been read.
  void tick(Uptime now, Instant read_through);

  void on_config(const c37::ConfigPtr& config) override;
  void on_data(const c37::Frame& frame, Instant arrival) override;
  void on_some_data(const c37::Frame& frame, Instant read_arrival,
                    const std::vector<bool>& left_out) override;
  void on_confirmed(Instant arrival) override;

  // Discards what its present sender has sent, and hears only this host.
  void change_sender(const std::string& host);

  // Puts the frames that an ended run was holding on routes of their own. As `Link::read_left`.
  bool take_left(const Link::Sender& former, const std::deque<c37::HeldFrames::Held>& left);

  // Of its frames since the last call.
  Pace take_pace(Duration default_lateness);
  void gather_for(Duration span, Duration lateness);

  // Whether its frames are coming, and can be read.
  bool up() const { return frames > 0 && link.trouble().empty(); }

  // Its file has been read again. It keeps its connection, unless the change concerns that.
  void change_settings(DeviceSettings changed);
  void unlist();

  // Before it is let go, it is asked for its configuration once more. This may be repeated.
  void ask_last();
  bool awaits_last_answer() const { return parting_ == Parting::asked && !has_last_answer(); }
  bool has_last_answer() const {
    return parting_ != Parting::no && scales.judgements() > judgements_at_parting_ &&
           !link.awaits_an_answer();
  }

  // Lets go of it, and doubts the values that no answer has vouched for. Unless it is `for_good`,
  // the next run is left to judge those of a device that sends unasked, and of an earlier run.
  void part(bool for_good);

  // For its `ConfigTag`. It grows well before values have gone unchecked for so long.
  std::chrono::seconds unchecked_max();

  // Once this gateway has seen a change, the other of a pair may read by the old scale for so long.
  Duration other_may_misread_for() const;

  // What that PMU would be under other settings.
  PmuFacts facts_with(DeviceSettings other, std::size_t place) {
    std::swap(settings, other);
    PmuFacts facts = describe(place);
    facts.device = settings.label();
    std::swap(settings, other);
    return facts;
  }

  DeviceSettings settings;
  bool listed = true;  // Otherwise it is kept only for its counts, and in case it is listed again.
  Link link;
  c37::ConfigPtr config;
  ScaleWatch scales;
  Configs configs;
  RouteLosses losses;
  std::uint64_t frames = 0;
  Instant last_arrival;
  std::string misread;  // Which of its values may be wrong, by its latest unannounced change.
  std::vector<MisreadSpan> misread_spans;  // Until they are collected.

 private:
  enum class Parting {
    no,
    asked,
    unasked,  // It takes no request, or is out of reach.
  };

  SensorSpec spec_of(const c37::StreamConfig& told, std::size_t place) const;
  PmuFacts describe(std::size_t place) const;
  void doubt_config2(Instant until);
  void doubt_former_config(const c37::Frame* frame);
  void judge_unread_config();
  void doubt(const std::vector<std::size_t>& places, DoubtedSpan span, std::string_view why);
  std::vector<ConfigMark> marks_of_config(std::set<ConfigMark>& all) const;
  void note_marks(Instant arrival);
  void follow_order(std::optional<std::uint64_t> report, SensorTime time);
  Duration period() const { return config ? config->period() : 0s; }
  void find_routes();
  void leave_routes();

  const LinkHost& host_;
  FrameOrder order_;
  Parting parting_ = Parting::no;
  std::uint64_t judgements_at_parting_ = 0;
  bool routed_ = false;            // Its routes are those of `config`.
  Uptime unjudged_since_ = never;  // `config` came then, and has yet to be compared with the last.
  c37::ConfigPtr routed_config_;   // The last that they were of.
  std::chrono::seconds unchecked_max_{};
  Duration measuring_time_;
  Duration least_delay_ = Duration::max();  // Since the last `take_pace`.
  Duration usual_delay_{};                  // Before that.
  Duration gathering_{};
  Duration planned_lateness_{};
};

}  // namespace freezeframe::devices
