// A gateway's copy of the catalogue, beside its spool. With it, a gateway can start while the
// directory is out. It also says what the ids in the spool mean.
#pragma once

#include <filesystem>

#include "admin/admin.h"
#include "directory/catalog_state.h"
#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

// A copy is a series of parts, each with the directory's entries from some one on. The first may
// have a snapshot in place of the earlier ones. A part that is damaged or cut short ends it, and
// nothing is decoded if that is the first.
Bytes encode_catalog_copy(const directory::KeptLog& log);
Bytes encode_further_part(const directory::KeptLog& log, std::uint64_t first);
std::optional<directory::KeptLog> decode_catalog_copy(ByteSpan bytes);

// Nothing if the file is missing or damaged.
std::optional<directory::KeptLog> read_catalog_copy(const std::filesystem::path& path);

// All the copies in a spool, with those that have been set aside.
std::vector<std::filesystem::path> catalog_copies_in(const std::filesystem::path& spool);

// Whether a gateway with this spool and slot has ever had a catalogue with its dataset.
bool has_catalog_copy(const GatewayOptions& options, std::string_view cluster);

// Without a spool and a slot it does nothing. A copy that cannot be read or set aside is never
// replaced, since it may be all that names the sensors of a stranded spool.
class CatalogCopy {
 public:
  // `admin` has fetched nothing yet, or has been given to another of these.
  CatalogCopy(const GatewayOptions& options, Admin& admin);

  // If a run has only just died and the directory is silent, `admin` goes by what that run knew.
  // True if so. The directory is given a moment unless it is known to be silent. Then a copy of
  // any age will do, so say that only for a caller that does not know its sensors by name alone.
  bool recall(bool directory_is_silent = false);

  // Call it every second. It appends what is new.
  Result<> keep();

  // Once its dataset or its cluster is gone. No run will go by it, but an import may need it.
  Result<> set_aside();

 private:
  // False if the file must be written afresh.
  bool append(const directory::KeptLog& log);

  Admin& admin_;
  std::string dataset_;
  std::string stem_;
  std::filesystem::path path_;
  Duration fresh_for_;
  CatalogPtr kept_;            // The catalogue that it last kept.
  directory::StatePtr base_;   // That it last wrote. Its partner may have put another in its place.
  std::uint64_t version_ = 0;  // The file has so many of its entries,
  std::uint64_t size_ = 0;     // in its first so many bytes.
  std::uint64_t inode_ = 0;
};

}  // namespace freezeframe::gateway
