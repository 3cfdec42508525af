// Takes sensors on (G1): claims them in the stream, waits out their rivals, and asks for the tails
// that their earlier writers left.
#pragma once

#include "gateway/live/index_list.h"
#include "gateway/live/waiting.h"

namespace freezeframe::gateway {

class Claims {
 public:
  // The sensors whose tails were asked for, by id.
  struct Loading {
    AskTails ask;
    std::vector<std::uint32_t> indexes;
    bool authoritative = false;  // Else it only looks for moves, while another writes them.
    Uptime ask_at = long_ago;
    int asks = 0;
  };

  Claims(Context& context, GroupId group, Sensors& sensors, Waiting& waiting)
      : context_(context), group_(group), sensors_(sensors), waiting_(waiting) {}

  void want(std::uint32_t index);
  void withdraw(std::uint32_t index);

  // The stream has opened; or has closed, and every sensor is wanted again.
  void on_opened();
  void on_closed();

  // The request for a stream has changed; or the config has.
  void on_news() { changed_ = true; }
  void on_config(const Config& config);

  // Another writer is heard to have moved the sensor. Its tail is read, to learn where.
  void on_moved_away(std::uint32_t index);

  // Meanwhile nothing is asked for, so a stream that opens has no sensor.
  void set_resting(bool resting) { resting_ = resting; }

  // Denies every sensor, for good.
  void stop(const std::string& why);
  bool stopped() const { return stopped_.has_value(); }

  // Whether the sensor's records are to be refused. A denial that has run out is withdrawn.
  bool is_denied(std::uint32_t index) {
    return sensors_[index].claim == SensorState::Claim::denied && !try_again(index);
  }

  // For an operator, while a gateway with a spool hears a sensor that another writes.
  std::optional<std::string> describe_rival() const;

  // What to ask for. Before the stream is open, one with a rival would keep it from opening.
  std::vector<SensorId> to_open_with() const;

  // Whether there is anything to do in this turn: first `tend_rivals`, and then `ask`.
  bool take_due();

  // Denies the sensors whose rivals are alive. True if it has found a new rival.
  bool tend_rivals(const StreamWriter& writer);

  // Of sensors that another writes, only the tails of those that have moved away are of use.
  void ask(StreamWriter& writer, bool standing_by);

  Uptime on_turn(const StreamWriter& writer);

  // Once the tails come, each sensor that takes its own is settled, and then the loading ends.
  const Loading* loading() const { return loading_ ? &*loading_ : nullptr; }
  void settle(std::uint32_t index);
  void end_loading();

  // Whether every sensor is held or denied, but for those that wait for a rival to go.
  bool has_loaded() const;

  // If not, no unsettled sensor has a rival.
  bool may_have_rivals() const { return may_have_rivals_; }

  // Their claims are wanted or loading.
  std::span<const std::uint32_t> unsettled() const {
    return resting_ ? std::span<const std::uint32_t>() : unsettled_.all();
  }

 private:
  bool try_again(std::uint32_t index);
  void deny(std::uint32_t index, std::string why);
  bool is_alive(const StreamWriter& writer, const Stream& stream, SensorState::Rival& rival) const;
  bool may_have_left(SensorId id) const;
  std::vector<SensorId> to_claim(const StreamWriter& writer) const;
  void start_loading(const StreamWriter& writer, bool authoritative);

  Context& context_;
  const GroupId group_;
  Sensors& sensors_;
  Waiting& waiting_;
  IndexList unsettled_;
  std::optional<Loading> loading_;
  std::optional<std::uint32_t> last_denied_;
  bool open_ = false;
  bool resting_ = false;
  bool changed_ = false;
  bool may_have_rivals_ = false;
  Uptime claim_at_ = never;
  std::optional<std::string> stopped_;
};

}  // namespace freezeframe::gateway
