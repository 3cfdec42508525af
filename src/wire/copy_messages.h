// How a replica or a backup copies a base and its files, and how a restore gives them back.
#pragma once

#include <optional>
#include <variant>

#include "base/bytes.h"
#include "freezeframe/error.h"
#include "wire/epoch.h"

namespace freezeframe {

// A file of history is named by its checksum, so equal names mean equal bytes on any replica.
enum class FileName : std::uint64_t {};

// Asks for whatever the peer's base is now. The answer gives its name, for the chunks after it.
constexpr FileName current_base{0};

constexpr std::uint8_t chunks_at_once_max = 8;

// No file has this name. Earlier releases answer that they lack it.
constexpr FileName any_records{1};

// E8. Asks every node for records that the asker's peers have not sent.
struct RecordSearch {
  std::vector<Hold> spans;
  std::vector<GivenUp> given_up;  // Of the asker's config.
};

// E8. Of a group's folders on one node: zero for the replica's own, and N for the Nth set aside.
enum class CopyNumber : std::uint32_t {};

struct AskChunk {
  std::uint64_t serial = 0;  // Repeated in the answer.
  FileName file{};
  std::uint64_t offset = 0;
  Instant base = beginning_of_time;  // The asker can use none that is beneath this.
  bool can_wait = false;             // It knows of `FileChunk::rising`.
  bool needs_no_batches =
      false;                // It will fetch nothing above the base, so that need not stay put.
  Bytes ref;                // The FileRef, by which the peer can find the file in its tier.
  std::uint8_t chunks = 1;  // It would take so many in one answer.
  bool knows_held_rollups = false;     // A backup must set it (U2).
  std::uint32_t bytes_max = 0;         // Unless it is zero, it wants no more in one answer.
  std::optional<RecordSearch> search;  // Only with `any_records`.
  std::optional<CopyNumber> copy;      // Set if it asks one that has answered a search.
  std::string tier;                    // E7. It can do without a file that has left for this tier.
  FeatureLevel level{};                // A backup's. No release before 0.11 gives one.
};

// What a replica asks its peers while it is in doubt, and what they answer.
struct PeerFacts {
  bool asks = false;
  std::optional<std::uint64_t> keeper_run;   // As in a TierStatus.
  Instant rollups_whole_from = end_of_time;  // As in its base.
};

// No AskChunk has this serial.
constexpr std::uint64_t unasked_serial = UINT64_MAX;

struct FileChunk {
  std::uint64_t serial = 0;
  FileName file{};
  std::uint64_t offset = 0;
  std::uint64_t file_size = 0;
  SharedBytes bytes;               // Empty if the peer has no such file.
  bool rising = false;             // There are none yet, as the base is being raised. Ask again.
  std::optional<PeerFacts> facts;  // Only with `unasked_serial`, and in place of all the rest.
  std::vector<Voucher> vouchers;   // Likewise. The directory sends them to one that is no keeper.
  // As asked, or who answers a search. That answer has `any_records`, and a list of files as bytes.
  std::optional<CopyNumber> copy;
  bool is_in_tier = false;  // In place of the bytes. So is all beneath it.
};

struct SeedFile {
  enum class Kind : std::uint8_t { base, log, history };

  Kind kind = Kind::base;
  std::uint64_t number = 0;  // Of a segment; or a FileName.
};

// Part of a file for a replica that does not exist yet. A Create then starts it from those files.
struct Seed {
  std::uint64_t serial = 0;
  SeedFile file;
  std::uint64_t offset = 0;
  std::uint64_t file_size = 0;
  SharedBytes bytes;
};

struct Seeded {
  std::uint64_t serial = 0;
  std::optional<Error> error;
};

using CopyMessage = std::variant<AskChunk, FileChunk, Seed, Seeded>;

}  // namespace freezeframe
